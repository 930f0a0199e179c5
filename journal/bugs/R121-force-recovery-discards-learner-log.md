# R121: `force-recovery` continues from an empty log while a running learner has every write

Verdict: fixed. Test: `RecoveryPlanTest.learnerOrRetiredReplicaWithLaterCommitsIsFound`

Found by a model tester of the operator's tools. The voters lost their disks during a move. The command called an empty voter's log the newest, exited with 0, and the learner's data was deleted.

**Cause.** `RecoveryPlan` compared only voters.

**Fix.** The command refuses while a running learner or retired replica has a commit beyond the newest voter's log, and names it. It cannot continue from such a replica, which would need an election of a non-voter. The operator starts a voter with data, or moves that data directory away and so keeps it.

**Cost.** One more round of requests. Nodes of release 7db1afcd report no retired replica's commits.
