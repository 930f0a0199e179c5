# AUTO_INCREMENT beside explicit values

**Problem.** Routers generate from reserved ranges. Router b generated 1; router a inserted and deleted 2; b generated 2 again. With a key
such as `(buyer, id)` the row did not even have to be deleted. `UPDATE ... SET id` was not noticed at all, a dump lost the counter, and a
forced recovery could take it below existing rows.

The options were compared by counting round trips. None was timed.

| Option | Generated insert | Explicit value | Why not |
|---|---|---|---|
| One counter write per insert | +1 cross-site commit | +1 | The common case pays |
| Each shard's highest explicit value, written by the inserting transaction | +0 | +0, but holds a lock on one key until its commit | Serializes explicit inserts, and misses composite keys |
| A marker for each explicit or deleted id | +1 local read | +1 write, kept for ever | Unbounded, and misses composite keys |
| Ranges with time leases | +0 | Waits for the lease | Depends on clocks |
| **A fence per shard, raised in a transaction of its own** | +1 local read | +0 inside the router's own range or below the fence; else +1 or +2 | Chosen |

- The fence is read with `ShardView.getLatest`. A snapshot read would miss a fence that is newer than an open transaction, and a guard or
  a lock would abort or block transactions that had done nothing wrong.
- Each shard's fence commits by itself, so no generated insert waits for a transaction in doubt. If the id is the shard key, only its
  shard and the counter's need the fence.
- The first idea was to fence up to the counter. That voids every range: an application that re-inserts rows through another router would
  use up to 65,536 values per statement, and exhaust an INT in 32,768 of them. The fence now leads by at most 16 values per explicit one.
- Upserts mostly name existing rows, whose values are safe. So the shard reports the values that are new, and defers its commit only then.
  `UPDATE` works the same way.
- Lowering the counter and repairing it after a forced recovery are one mechanism: DDL gives the table a new version, whose guard stops
  the old ranges, and a scan then finds the highest value. The counter stores its shard's recovery epoch, so the repair does not depend on
  a router having seen the recovery.

## MySQL's sequence of ids

A shard returns what happened to each row that met a duplicate, and the router replays InnoDB's rules in row order. An ignored row passes
its id to the next row, which can be on another shard. Leaving a gap instead would be one round trip cheaper for a multi-row upsert with
generated ids and duplicates, but `LAST_INSERT_ID()` would differ. The router therefore rolls such a statement back and runs it once more.

**Found by the comparison with MySQL:** an internal error when a later row of an INSERT with explicit ids was invalid; warning 1048 is given
once per column; 1364 comes after the row's own errors; `SHOW CREATE TABLE` read a counter older than the router's own reset.
Also, an explicit id that was not inserted raised the ids generated after it. After these fixes, seeds 55 to 174 agreed in 9,547 writes, of which
290 were refused with 1235.

**Left as it is:** a failed multi-row `UPDATE` of the id does not use up the ids of its earlier rows, as MySQL's does. No row had them.
