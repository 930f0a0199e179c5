# C19: A large commit holds the event loop of all shards of a node

Verdict: open. Test: `ShardStateTest.eachStepOfALargeCommitDoesABoundedPartOfTheWork`

Known issue: encoding or decoding a commit of 100,000 rows delays every request to that node by 60 to 200 ms, and one bulk load can make other bulk writes wait for seconds. Keep transactions to a few thousand rows per shard where latency matters.

Both are latency, and neither breaks a promise.

Known from the measurements in [large-transactions.md](../large-transactions.md), and tried again by a model on real processes.

**The delay.** A command is encoded in one task and decoded in one task, and so is a page of an INSERT: 60 to 200 ms for 100,000 rows. The promise is that such an update causes no election and no refused read.
The delay is at most a quarter of a primary's lease of 800 ms, and the limit of 64 MiB per transaction and shard bounds it. Doing that work in steps would change the order of appends in the commit path, for latency alone.

**The history budget.** One bulk load can use all of it, and the promise is that other writes then wait or get 9002. They do not starve: each shard keeps half of an equal share, small writes have twice the budget, and each primary
admits its waiters [in order](F47-medium-writes-starve.md). With 24 shards and heaps of 1 GiB, eight connections loaded one shard for 45 s with rows of 4 MB, and for 60 s with rows of 300 KB. Writes of 50 KB to five other shard keys
waited at most 3.5 s and 1.7 s, and none failed. That was before medium writes could overtake.
