# R35: A locked parent still gets children

Verdict: fixed. Test: `LockScopeScenarioTest.lockedParentBlocksItsChildren`

Known from reading as K11, and shown by a model tester of constraints. A child committed at once beside `FOR UPDATE NOWAIT`, `SKIP LOCKED`, a lock of many ids, or a lock by a referenced unique key.

**Cause.** A child locked only the referenced entry. If that entry is global, only the lookup of a few ids locked it exclusively. If it is local, scans took only a gap lock on it.

**Fix.** A child locks what InnoDB's does. After a global entry it also locks, on the parent's shard, the row if the primary key is referenced, and else the row's local entry.
A locking scan of a referenced secondary index locks its entries in the statement's mode.

Locking the global entry after the row, in the statement that locks the parent, was rejected. It inverts the lookup's order of locks, and misses rows that are locked through another index.

**Cost.** A child of a global key takes one more round trip, and cannot use the direct commit; that was not timed. The parent's own shard joins its commit.
A transaction that locks a parent without its global entry, and then changes it by id, deadlocks with a child that arrives in between; one of them gets 1213.
The step `PARENT_VALUE` and a bit of `TableScan` need version 8. Until it is active, the old locks are taken.
