# R105: A REPEATABLE READ snapshot moves forward when a shard shortens its history

Verdict: fixed. Test: `LockingScenarioTest.readOfAnExpiredSnapshotRollsBack`

Found by a model tester of the core. Beside a bulk load on another shard, a transaction's second `SELECT` returned a row that was inserted a second after its first.

**Cause.** A primary whose history no longer has the snapshot reads at its closed position, also for a statement that must repeat an earlier snapshot.

**Fix.** That of [R32](R32-stalled-primary-moves-snapshot.md): the router rolls the transaction back if a plain read of an earlier statement's snapshot returns a later one.

**Cost.** Such a transaction gets 1213, as the manual said.
