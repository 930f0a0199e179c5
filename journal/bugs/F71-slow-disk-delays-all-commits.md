# F71: One slow disk delays the commits of all shards

Verdict: fixed. Test: `RouterWritesScenarioTest.primaryWithASlowDiskDelaysNoCommitOfAnotherShard`

Found by a model tester of the fix of W3; no release had it. With 450 ms per fsync on one node, a client of a healthy shard made 31 to 132 commits in 15 s instead of 289.

**Cause.** A shard's position stands still while an entry waits for the primary's disk. The router took every such stall for a failover, and delayed acknowledgements.

**Fix.** A shard is in no failover while its primary has reported within 200 ms. Reporting offered closed positions instead would have changed what a stall means for routing.

**Failed attempt.** The first fix used 100 ms, taken for two intervals between reports. Its test failed with a bound of 100 ms, which was then raised to 150 ms, and the remaining delays were attributed to relayed reports.
A second model checked that, and found that the test had been right: a node without progress reports only from its maintenance timer, which runs every 80 to 150 ms and skips a report that is under 50 ms old.
The bound is now 50 ms, and the test fails with either earlier rule. Its 200 simulated commits take about 41 ms if they are not delayed:

| Rule | Delayed commits | Slowest |
|---|---|---|
| Reports are ignored | 41 | 441 ms |
| A report within 100 ms | 15 | 101 ms |
| A report within 200 ms | 0 | 42 ms |

The value of 200 ms has run only in the simulator. A report that is late for another reason can still cause a short delay.

**Cost.** In a real failover, the delay of acknowledgements starts 200 ms after the primary's last report, instead of after the shard's last advance. On an idle shard that is up to about 100 ms later.
A primary that reports with a stalled disk causes no delay. In both cases, a read that needs a write acknowledged meanwhile and the stalled shard waits for that shard.
