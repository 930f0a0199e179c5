# R181: A restart just after a forced recovery needs another one

Verdict: open. Test: `EmptiedReplicaTest.forcedRecoveryOutlastsARestartBeforeEmptiedReplicasAreVerified`

Known issue: If the nodes restart just after `force-recovery`, before three voters are verified, the shard has no primary. Repeat the command.

Found by `RandomOperationsIT` in one of two full runs: it killed all processes as soon as the recovery had a primary. Two replicas came back verified and three with empty disks, which is no quorum. The simulator shows the same state; the real run's logs were not kept.

**Cause.** The acceptance of data loss is in memory, and the command returns once a primary exists. An emptied replica counts as empty until it is verified, which is later.

**Untried.** The command could wait until three voters are verified.

That test was right, and the fix is deferred. `RandomOperationsIT` now waits for verified voters before its restart, and then passed ten runs of ten. The test above keeps the earlier order with a deterministic trigger.
A second model read both: the wait also removes restarts during ordinary rebuilds for other seeds, so delete it with the fix.
