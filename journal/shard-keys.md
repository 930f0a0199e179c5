# A shard key outside the primary key

**Problem.** Applications declare `id` as the primary key, and list rows by a parent's id. The shard key had to be in the primary key, so an order's items asked every shard.

The options were compared by counting the code that assumes "a row's key names its shard". None was timed.

| Option | Outcome |
|---|---|
| Store rows under `id`, and give the primary index global entries | Not built. Point reads, updates by collected keys, foreign keys and the repair after a forced recovery would each need a second case |
| Store rows under `(shard key, id)`, with a global unique index on `id` | Not built. A parent's rows would be adjacent, but `GROUP_CONCAT`, `INSERT ... SELECT` and updates of unique keys depend on InnoDB's order by `id` |
| **Store rows under `(id, shard key)`, with that index** | Chosen. No stored format changes. It costs a local and a global entry per row, of which the local one is redundant |

## Wrong guesses

- "Only DDL and metadata change." `ON DELETE SET NULL` can now move a row, which it never could while key columns were `NOT NULL`. A random comparison with MySQL showed a DELETE that missed
  the moved row, and error 1452 for the move. Reading the cascade then showed that it could miss a moved child too, and leave an orphan. `shard_keys.txt` has these cases.
- Indexes are sorted by MySQL's rank, which put a primary index with a nullable column second in `CREATE TABLE ... LIKE`.

## What differs from InnoDB

A child's writer locks its parent's global entry, not the row. So a lock that was taken without that entry does not block new children. Locking the row too would add a round trip to every child insert.

## Changing either key

Frameworks create tables without `PARTITION BY`, so the key must be chosen afterwards. The job's pending definition gets a new table id. The backfill and every writer store the converted row there,
and the last transaction swaps the ids.

| Question | Choice |
|---|---|
| Has a row been copied? | A marker beside the source row. Comparing the copy's bytes was the first idea, but it merges two equal rows of a table that gains a primary key |
| Row ids after `DROP PRIMARY KEY` | A hash of the old key with the sign bit set. The counter cannot be used on a node. By the birthday bound, a job of 100 million rows fails once in 2,000 runs |
| The `AUTO_INCREMENT` counter | The new id is congruent to the old one modulo the shard count, so one shard moves the counter. A scan for the highest id would repeat the ids of deleted rows |
