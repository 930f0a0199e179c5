# C19: A large commit holds the event loop of all shards of a node

Verdict: open. Test: `ShardStateTest.eachStepOfALargeCommitDoesABoundedPartOfTheWork`

Known issue: encoding or decoding a commit of 100,000 rows delays every request to that node by 60 to 200 ms, and one bulk load can use the node's whole history budget, so that other bulk writes wait. Keep transactions to a few thousand rows per shard where latency matters.

Known from the measurements in [large-transactions.md](../large-transactions.md). A command is encoded in one task and decoded in one task, and so is a page of an INSERT.
No data is lost and no answer is wrong. The limit of 64 MiB per transaction and shard bounds the stall.

A fix decodes each fragment as it is applied, and encodes in steps on the primary, which must then keep other entries out of the sequence. It was not attempted: it changes
the order of appends in the commit path, for latency alone. Sharing the history budget is deliberate; see [node-budgets.md](../node-budgets.md).
