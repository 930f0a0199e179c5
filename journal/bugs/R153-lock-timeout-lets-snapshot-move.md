# R153: After error 1205, a plain SELECT can move a REPEATABLE READ snapshot

Verdict: fixed. Test: `LockingScenarioTest.readOfAnExpiredSnapshotRollsBackAfterALockWaitTimeout`

Found by a model tester of the fix of [R32](R32-stalled-primary-moves-snapshot.md). After a lock wait timeout on a shard, a bulk load shortened that shard's history. The next `SELECT` returned a later row in 3 of 3 transactions, instead of 1213.

**Cause.** The router let a reply move the snapshot if it listed current rows. A batch that fails in a wait leaves its keys for the shard's next reply.

**Fix.** The statement's plan alone decides whether the snapshot may move. The exception had served the fence of a named lock, which is a statement of its own since [R124](R124-commit-fence-moves-snapshot.md).

**Cost.** None is known.
