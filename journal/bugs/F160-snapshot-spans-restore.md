# F160: A transaction on primaries reads two states across a restore of all nodes

Verdict: fixed. Test: `RestoredShardScenarioTest.restoredPrimaryRollsBackOnlyTransactionsWhoseSnapshotPrecedesItsStart`

Found by a model tester of the fix of [F141](F141-cut-spans-restore.md). A `REPEATABLE READ` transaction read one shard before all nodes were restored and another shard afterwards.
24 of 48 transactions saw half of a cross-shard `UPDATE` and committed with no error.

**Cause.** On a shard that a transaction had not used, the primary served any snapshot within its history. F141's check covered only reads at a cut.

**Fix.** A primary that started unverified answers 1213 if an earlier statement took the snapshot, and the snapshot is below its process's start. On real processes, all 48 transactions got 1213.

**Rejected by argument.** Also refusing the statement that takes the snapshot: one that waits for a starting cluster would fail, although it has read nothing.

**What that cannot cover.** The cases that F141 lists. [M602](M602-statement-spans-restore.md) covers the statement that takes the snapshot.

**Cost.** Such a transaction also gets 1213 from a primary that was rebooted or rebuilt after its snapshot. That can include one whose first statement waited for the primary to start.
