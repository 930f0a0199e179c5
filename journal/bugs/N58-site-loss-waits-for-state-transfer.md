# N58: A site loss stops writes until a state transfer ends

Verdict: open. Test: `StateTransferLimitsTest.siteLossDuringALongTransferStopsWritesForAtMost30Seconds`

Known issue: if a site is lost while a surviving replica still needs its shard's whole state, that shard commits nothing until the transfer ends. At the 207 MB/s measured for a shard of 2 GB, that exceeds 30 s from 6 GB, or from 3.7 GB on a link of 1 Gbit/s. Return a node that was down before its shards' logs move on, and take a site down only once all replicas have caught up.

Found by a model tester of recovery: writes stopped for 61 s with a shard of 1 GB.

**Cause.** With three replicas left, each commit needs all of them. The transfer was limited to 16 MiB/s, and to the node's 64 MiB/s, although commits waited for it.

**Fixed part.** Neither limit applies while commits are stalled (`UnflushedBacklogTest.catchUpThatCommitsWaitForIsNotRateLimited`). The same reproduction stopped
writes for 4 s, in one run.

**What is left.** The time still grows with the shard. A copy now [survives a new primary](../copying-replicas.md), and such shards go first, four at a time. A bound needs a
follower that acknowledges new entries before it has the state below them. It could not become primary or serve reads, so elections would change too. That was not attempted.

**Cost.** During such an outage, transfers can saturate the link to that node.
