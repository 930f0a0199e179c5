# R212: A stalled `force-recovery` discards writes that were acknowledged after a later recovery

Verdict: fixed. Test: `LogGapTest.delayedForcedRecoveryDiscardsNoLaterCommit`, `DelayedAcceptanceIT.stalledCommandIsRefusedOnceAnotherHasHadTheLock`

A model tester of recovery suspected it by reading. On real processes, a command blocked on a full output pipe before its last request, and a second command recovered the shard.
Two replicas later got [gaps](../log-only-voters.md), and acknowledged 20 rows with the primary, which was then killed. The first command resumed, and the shard lost all 20 rows.
That took one run; with the first command killed instead, and with the fix, one run each kept them. 7db1afcd has no gaps.

**Cause.** `AcceptDataLoss` was sent after the command's lock was released, and a replica executed it whatever had happened since. It took its new gap for one that no replica could fill.

**Fix.** The request is sent under the lock and names its owner, as in [K81](K81-stalled-command-outlasts-its-lock.md). A node refuses it after a restart, or once another command has had the lock.
A shard can also recover without a second command. So a replica keeps its entries if it knows a commit above the highest position clock that the command listed. Each test fails without its part. `DelayedAcceptanceIT` passed 10 of 10 runs, some beside CPU load.

**Rejected by argument.** Ignoring the request while there is a primary: a replica whose gap cannot be filled can win on the acceptances of others, and would then stay primary.

**Cost.** One optional field, which a node of cluster version 7 ignores; the new command recovered a shard of 7db1afcd in one run. A node that restarts during the command needs it repeated.
If neither check applies, the request still takes effect: that is so until the replica learns of the first commit after the listing.
