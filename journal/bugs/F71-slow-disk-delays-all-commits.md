# F71: One slow disk delays the commits of all shards

Verdict: fixed. Test: `RouterWritesScenarioTest.primaryWithASlowDiskDelaysNoCommitOfAnotherShard`

Found by a model tester of the fix of W3; no release had it. With 450 ms per fsync on one node, a client of a healthy shard made 31 to 132 commits in 15 s instead of 289.

**Cause.** A shard's position stands still while an entry waits for the primary's disk. The router took every such stall for a failover, and delayed acknowledgements.

**Fix.** A shard is in no failover while its primary has reported within 100 ms. Reporting offered closed positions instead would have changed what a stall means for routing.

**What remains.** Relayed reports are sometimes older than that. In the test, about one commit in twelve waits up to 60 ms longer.
