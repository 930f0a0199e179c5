# F143: CREATE INDEX beside a locking scan opens a transaction for each row

Verdict: fixed. Test: `IndexBuildTest.boundsWaitingTransactionsOfAllShardsUnderRangeLock`

Found by a model tester of the core, on fa36eac2. With 256 shards and an open transaction that had locked all 1,075,200 rows, `CREATE INDEX` made a router with `-Xmx512m`
stop answering in 2 of 2 runs; one ended with `OutOfMemoryError`.

Cause: `IndexBackfill` splits a batch that meets a lock ([catalog.md](../catalog.md)), and started all parts at once. Under a range lock, that is one waiting transaction
for each key of a page: 1,024 per shard.

Fix: once a build has 4,096 open transactions, the parts of a batch run in sequence, which adds at most four writing transactions and one key scan per shard.
As before, only single rows queue for a lock.

Failed attempt: 288d54af always ran the parts in sequence, and caused [F157](F157-index-build-starves-beside-range-locks.md). That file has the rerun of the
256-shard case and the cost.
