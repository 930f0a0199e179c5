# N58: A site loss stops writes until a state transfer ends

Verdict: partly fixed. Test: `StateTransferLimitsTest.siteLossDuringALongTransferStopsWritesForAtMost30Seconds`, `LogGapTest`. Expected to fail, in `LogGapTest`: `writesOutlastASiteLossAtTheLimitOfTheLogAfterAGap`, `writesOutlastASiteLossJustAfterAnEmptiedReplicaHasStarted`, `writesOutlastASiteLossJustAfterARebootedReplicaHasStarted`, `writesOutlastASiteLossAfterFreeSpaceHasRunOutTwice` and `writesOutlastARestartOfThePrimaryBesideTwoGaps`.

Found by a model tester of recovery: writes stopped for 61 s with a shard of 1 GB.

**Cause.** With three replicas left, each commit needs all of them. The transfer was limited to 16 MiB/s, and to the node's 64 MiB/s, although commits waited for it.

**First fix.** Neither limit applies while commits are stalled (`UnflushedBacklogTest.catchUpThatCommitsWaitForIsNotRateLimited`). The same reproduction stopped
writes for 4 s, in one run.

**Second fix.** The time still grew with the shard, and passed 30 s at about 4 GB. A replica that needs a copy or a long replay now [stores new entries after a gap](../log-only-voters.md), and counts toward quorums.
On real processes a site loss during a replay stopped writes for 1.0 and 1.1 s.

**What is left.** The log after a node's gaps is limited to the size of its heap, and cannot be purged while a site with two replicas is down. Beyond that, commits wait for the copy as before.
A replica that has lost its disk or rebooted also needs up to 2 s to be verified before the site is lost. And two replicas with gaps do not count for a primary that has restarted since the loss of the site with one replica.
Nor does a replica count for the rest of a replay in which it has reached that limit ([R220](R220-replay-never-ends-at-gap-limit.md)), or twice run out of disk space ([R226](R226-replay-never-ends-while-free-space-changes.md)).

**Wrong guess.** That a replica whose process was only killed needs those 2 s too. It stays verified, and the next primary offers the skip from the lost site's last reports (`writesOutlastASiteLossJustAfterAKilledReplicaHasStarted`).

**Cost.** During such an outage, transfers can saturate the link to that node.
