# K22: A restored node's retired replica blocks its successor

Verdict: open. Test: `OutdatedPlacementIT.restoredRetiredReplicaDoesNotBlockItsSuccessorAfterARebootOfAllNodes` (expected to fail)

Known issue: A node that is restored from a copy older than its replica of a shard starts that replica only once the shard has a primary. If the quorum needs it, start the node empty.

Found by a model, by reading. On real processes, a replica moved away from a node and back, all nodes rebooted, and that node got its disk from before the moves. The shard then needs all five voters, and had no primary.

**Cause.** A node's log has room for one replica of a shard. The retired one is deleted only after a primary has compared its commits, and the election needs the successor's vote.

**Attempt, not kept.** `HostedReplicas.reconcile` deleted a retired replica whenever a successor waited, without the condition `isEmpty`. The test then passed. But that deletes commits which nobody has compared:
after three restored disks they can be the only copy of acknowledged writes. That loss is by reading, and is worse than an outage that one documented step ends.

**Untried.** The node could ask three running voters for that comparison, and for the cuts that only the retired replica holds.
