# F27: The runbook's return to a stopped replica's data discards that data

Verdict: fixed. Test: `RevertedMajorityTest.recoveryReturnsToTheStoppedReplicaOnlyIfAllOthersAreEmptied`

Found by a model tester of the fix of L2. After three reverts, one intact replica stopped with `CONFLICT`. The other had restarted, and followed the reverted primary into a later term.
The runbook emptied only the reverted nodes, so the follower's log was the newest, and the forced recovery continued from the reverted history.

The fault was in the procedure, which took every replica for either reverted or stopped. It now empties every node of the shard whose replica has no `CONFLICT` file, and has the operator check the dry run.
The test has a lagging replica that follows the reverted primary, and runs both procedures: the old one rebuilds the stopped replica, and the new one continues from its log.
`HistoryConflictIT.replicasThatContradictARevertedMajorityKeepItsLostWrite` follows the new steps on real processes.

Cost: up to four nodes are emptied, so their other shards may need a forced recovery too.
