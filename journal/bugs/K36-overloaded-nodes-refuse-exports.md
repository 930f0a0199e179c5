# K36: An export cannot retain its cut on overloaded nodes

Verdict: partly fixed. Tests: `ReadQueueTest.durableRetentionsOfAllShardsPassAStandingQueue`, `RetentionRepliesTest`, `RetentionTimeoutTest`, `NamedCutIdsTest`, `NamedCutScenarioTest.requestThatItsReleaseHasPassedRetainsNothing`. `RetentionRepliesTest.attemptOutlastsOneFailedRequestToEachHolderOfAShard` is expected to fail.

Found by a model, in 2 of 13 exports of [the full-size runs](../full-size-proof.md). In `verify --duration 3m --seed 9101` on 256 shards, an export and a named cut both failed with "shard 0 needs reachable and current replicas in 2 sites, and has only []".

**Cause.** That message was the last attempt's, at 122 s, while the fault `reboot-cluster` had stopped every node. The earlier attempts had used the timeout of 2 minutes. In a traced run under the same load without faults, six attempts took 12 to 22 s each.
In one, a node refused 21 of the 768 requests as overloaded. An attempt fails if two holders of any shard refuse.

**Fix.** A node serves these requests before its queued reads, and refuses none for their wait.

**Cost.** Reads wait for one request per replica when an export starts.

With that fix alone, the same `verify` on eight overloaded cores still lost its first export and named cut at 122 s; five faults fell into those 2 minutes. In a later run, `cuts create` was refused with "holds too many cuts with the name".

**Further causes and fixes.**

| Cause | Fix |
|---|---|
| A release passes a `RetainSnapshot` that waits in the queue. The replica then kept the failed attempt, and refused the name | It refuses the id of a released cut |
| The command repeated the release only of durable attempts that no replica listed as ended | It releases every attempt or ended cut with which a replica still reserves the name |
| A failed attempt waited for the checkpoints of its other shards | With cluster version 8, it ends at its first failed shard |
| One timeout covered all outages and attempts | It limits each outage, as the option's help says, and separately the sum of the failed attempts |

**Cost of these.** Under repeated faults, the command can run for several times its `--timeout`.

**What is left.** These four were shown by unit and scenario tests; `verify` on 256 shards was not run again. A successful attempt still takes 11 s or more there. A first attempt still fails if its request is delayed, because its staleness bound is only the time since the command began.
The expected failure shows that a short fault of one shard costs the whole attempt. The duration of an attempt depends on the machine, so no test bounds it.
