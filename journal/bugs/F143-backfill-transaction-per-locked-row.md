# F143: CREATE INDEX beside a locking scan opens a transaction for each row

Verdict: fixed. Test: `IndexBuildTest.splitBatchKeepsOneTransactionOpenUnderRangeLock`

Found by a model tester of the core, on fa36eac2. With 256 shards and an open transaction that had locked all 1,075,200 rows, `CREATE INDEX` made a router with `-Xmx512m`
stop answering in 2 of 2 runs; one ended with `OutOfMemoryError`.

Cause: `IndexBackfill` splits a batch that meets a lock ([catalog.md](../catalog.md)), and started all parts at once. Under a range lock, that is one waiting transaction
for each key of a page: 1,024 per shard.

Fix: the parts of a batch run in sequence, so a shard has at most four writing transactions and one key scan. As before, only single rows queue for a lock.
Without the fix, the test counts 2,048 waiting transactions on two shards. No other fix was tried.
In one rerun of the 256-shard case, the build succeeded with no election and no client error; the heap of the router was 40 MiB afterwards.

Cost, by reading: a batch with one locked row takes 33 sequential transactions, where it took three rounds of concurrent ones. A batch that meets no lock is unchanged.
