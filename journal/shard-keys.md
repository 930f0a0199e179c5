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
| A forced recovery | See below |
| The `AUTO_INCREMENT` counter | The new id is congruent to the old one modulo the shard count, so one shard moves the counter. A scan for the highest id would repeat the ids of deleted rows |

## A forced recovery after a key change

A forced recovery may lose recent writes. The copy is a recent write of old rows, and completion discards their source. So a shard that continued from a replica without the copy lost rows of any age.
`KeyChangeScenarioTest` reproduces that. The options were compared by reasoning.

| Option | Outcome |
|---|---|
| Keep the source for some hours, and let the catalog's repair copy the missing rows again | Not built. It doubles the table's space for that time and still has a limit. Reads would miss rows meanwhile, and the second copy could revive deleted rows |
| Let `force-recovery` refuse | Not built. The rows are lost already, and the shard would stay down |
| **Complete only when all five replicas of every shard have the copy** (`CopyBarrier`) | Chosen. It stores nothing and costs one round trip. While a replica is down, the job keeps running, and its statement gets 9004 after 40 s. An empty table does not wait |

The first attempt compared the positions that replicas report to routers. A site's routers relay those, so no job could complete while one site had no router. The job now asks each replica.

Two more faults were found by reading, and have tests there. A router that had not yet repaired the catalog could complete a job whose copy a recovery had cut; the completion now checks each shard's recovery epoch.
And the repair took a shard that had lost only the completion for one without rows, so it did not rebuild an index that was added later.

A forced recovery from a disk image that is older than the copy still loses the rows that the job moved to that shard from others; see [R11](bugs/R11-key-change-then-old-image.md).

## What a second model reader found

It compared random schemas, writes and `ALTER TABLE`s with MySQL 8.4 on real processes.

| Fault | Cause |
|---|---|
| Any `ALTER TABLE` gave a table with a shard key and no primary key a `PRIMARY KEY` on its first column | The hidden key of row id and shard key was taken for a declared one |
| A key change that converted a column with a prefix index stopped the router, and would have stopped each router that resumed it | The job also added its new indexes to the source table, unfinished. An unexpected exception in DDL is now an error of its statement |
| An upsert changed another row than in MySQL | MySQL checks unique keys with a prefix after the others |

After these fixes, on four shards:

| Check | Result |
|---|---|
| 10,500 random statements on 100 schemas, and 4,600 that alter one table | The same rows as MySQL. Three `ALTER`s differ: MySQL refuses two, and gives a re-added key column an undeclared prefix in one |
| Nine writers at three isolation levels, with 692 key changes | None of 1,413 cuts had an orphan, a duplicate primary key or a lost row |
| A router killed during the copy of 65,536 rows, under writes | Another completed the job 28 s later, with every row |
| A node down during that copy | Error 9004, and the job completed 3 s after the node's start, with every row |

A parent's lock without its global entry allows no orphan: deleting the parent or changing its key locks that entry before it searches for children.
