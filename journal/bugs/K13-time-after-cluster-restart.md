# K13: `restore --to-time` is inexact for changes that were archived after a restart of the whole cluster

Verdict: fixed. Tests: `BackupFaultIT.refusesATimeBetweenTwoRestartsThatNoStreamObserved`, `LogDecoderTest`

Found by a model that read the code.

**Cause.** A batch got its time from the present distance between the wall clock and the cluster's. Positions stand still while the cluster is down, so earlier changes were dated too late by that duration, and a restore omitted them.

**Fix.** A restart ends every shard's term. So the stream ends a batch at the last entry of its cursor's terms, and dates everything through it from its previous head.
If all shards have further terms, the log does not show which of them followed a restart, since it has no wall times. The head then records the times in between as inexact, and `restore --to-time` refuses them.

The first fix took the cursor's term from the last entry read. A successor of a process that had read past a restart, but not archived that far, so missed the restart. The cursor now stays before each term that it has not passed.

**Wrong guess.** The first test killed all processes and started them again. Their rollback records let the clock continue, so no time was lost. It now deletes those, as a reboot does.

**Cost.** The refused times; tokens still reach those states. A head has a trailing list, which 7db1afcd ignores, and drops if it continues the stream. See also [R163](R163-clock-jump-misdates-changes.md).
