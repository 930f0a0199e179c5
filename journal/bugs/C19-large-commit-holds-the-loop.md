# C19: A large commit holds the event loop of all shards of a node

Verdict: fixed. Test: `ShardStateTest.eachStepOfALargeCommitDoesABoundedPartOfTheWork`

Known from the measurements in [large-transactions.md](../large-transactions.md), and tried again by a model on real processes. Both parts are latency, and neither breaks a promise.

**The delay.** A command was encoded in one task and decoded in one task, and so was a page of an INSERT: 60 to 200 ms for 100,000 rows. The promise is that such an update causes no election and no refused read.
The delay was at most a quarter of a primary's lease of 800 ms, and the limit of 64 MiB per transaction and shard bounds it.

**Fix.** Above 128 KiB, a command is encoded and decoded on another thread, and an INSERT runs 128 rows at a time. The test measures each call on the event loop. The collector's pauses and the copies of one large value remain.

**The history budget.** One bulk load can use all of it, and the promise is that other writes then wait or get 9002. They do not starve: each shard keeps half of an equal share, small writes have twice the budget, and each primary
admits its waiters [in order](F47-medium-writes-starve.md). With 24 shards and heaps of 1 GiB, eight connections loaded one shard for 45 s with rows of 4 MB, and for 60 s with rows of 300 KB. Writes of 50 KB to five other shard keys
waited at most 3.5 s and 1.7 s, and none failed. That was before medium writes could overtake.
