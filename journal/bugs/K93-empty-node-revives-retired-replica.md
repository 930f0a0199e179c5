# K93: An empty node without a majority can start a retired replica

Verdict: breaks no promise. Test: `OutdatedPlacementIT.retiredReplicasElectNoPrimaryWithThreeEmptyDisks`, `emptyRetiredReplicaDoesNotBlockItsSuccessorAfterARebootOfAllNodes`

Found by a model that read [merge-server.md](../merge-server.md), which calls it safe by reasoning. Both tests revive retired ids on real processes, and passed when run again.

A revived replica is an empty disk, and counts only in a quorum of all five with three disks that have data. The first test runs the five retired replicas of one configuration, three of them revived, and they elect no primary.
The second shows that a revived replica gives way to its successor without a primary. Three retired replicas that still have data, beside two revived ones, were not run.
