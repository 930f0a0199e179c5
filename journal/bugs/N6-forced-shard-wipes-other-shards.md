# N6: After one shard's forced recovery, returning nodes wipe all their replicas

Verdict: fixed. Test: `HistoryConflictIT.forcedRecoveryRebuildsOnlyTheReplicasOfItsShard`

Found by a model tester of the operator's commands. Two intact nodes returned after a forced recovery of shard 0, and discarded their replicas of shard 1 too,
which then had three empty disks.

**Cause.** A replica's conflict with its primary failed the event loop, and the process took that for a corrupted node log.

**Fix.** `RaftLog` catches the conflict, which now has its own exception, and only that replica is stopped and rebuilt. No error of a single replica
rebuilds a node that has others.

**Cost.** None.
