# F157: CREATE INDEX starves beside repeated range locks

Verdict: fixed. Test: `IndexBuildTest.queuesWholePageOfEachShardUnderRangeLock`

Found by a model tester of the fix of [F143](F143-backfill-transaction-per-locked-row.md), 288d54af, which caused it. With 2 shards, 8,000 rows and one connection
that repeats an unindexed `UPDATE`, `CREATE INDEX` took more than 120 s, where it had taken 3 s. Every index matched its table.

Cause: `IndexBackfill` always ran the parts of a split batch in sequence. The next writer got its range lock before the next part had queued, so a shard indexed
about four rows per writer transaction.

Fix: the parts run concurrently while the build has fewer than 4,096 open transactions on all shards together, and in sequence otherwise. That bounds a build at
4,096 transactions plus five per shard. Only single rows queue for a lock, so no backfill transaction waits beyond 10 ms while it holds other rows.
The tester's other suggestion, a batch that queues for its first row only, was not tried: a transaction has one lock wait timeout for all its locks.

| Shards, rows | Beside autocommit `UPDATE`s | Beside transactions of 0.5 s |
|---|---|---|
| 2, 8,000 (three runs) | 1.6 to 2.2 s | 2.5 to 3.1 s |
| 32, 64,000 (one run) | 5.8 s | 12.8 s |
| 256, 256,000 (one run) | 24 s | 45 s |

In one rerun of F143's case (256 shards, `-Xmx512m`), the build succeeded with no election and no client error; the heap of the router was 47 MiB afterwards.

Cost: beside consecutive locks on the whole table, a build indexes about 4,000 to 5,000 rows per writer transaction. Before the fix of F143 the limit was 1,024 per
shard, so such a build is slower with more than four shards. The bound is per build: concurrent builds on one router add up.
