# R181: A restart just after a forced recovery needs another one

Verdict: fixed. Test: `RecoveryMonitorTest`, `ForcedRecoveryIT.recoveryOutlastsARestartJustAfterTheCommand`, `EmptiedReplicaTest.forcedRecoveryOutlastsARestartOnceThreeVotersAreVerified`, `RandomOperationsIT`

Found by `RandomOperationsIT` in one of two full runs: it killed all processes as soon as the recovery had a primary. Two replicas came back verified and three with empty disks, which is no quorum.
With syncs of 300 ms on the emptied nodes, the new test showed the same on real processes at its first run.

**Cause.** The acceptance of data loss is in memory, and the command returned once a primary existed. An emptied replica counts as empty until it is verified, which is later.

**Fix.** The command returns once three voters are verified and have an entry of the primary's recovery epoch (`RecoveryMonitor`). They are a quorum after a crash, and three disks with data after a power loss.
It lists the replicas that it waits for, and fails if a shard has no primary for 60 s. `RandomOperationsIT` restarts without a wait again.

**Not chosen.** Storing the acceptance: three replicas that are still empty could then elect one of themselves long after the operator saw the logs.

**Cost.** The command lasts as long as the copy to an emptied voter, with no timeout. A restart while it runs can still need the command again.

At dc999687, `RandomOperationsIT` and `ForcedRecoveryIT.recoveryOutlastsARestartJustAfterTheCommand` passed 10 of 10 runs on a busy machine. The simulator's test repeats the command's condition, so only that integration test guards the whole command. `RecoveryMonitorTest` guards its wait.
