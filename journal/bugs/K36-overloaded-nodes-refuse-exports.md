# K36: An export cannot retain its cut on overloaded nodes

Verdict: partly fixed. Test: `ReadQueueTest.durableRetentionsOfAllShardsPassAStandingQueue`

Found by a model, in 2 of 13 exports of [the full-size runs](../full-size-proof.md). In `verify --duration 3m --seed 9101` on 256 shards, an export and a named cut both failed with "shard 0 needs reachable and current replicas in 2 sites, and has only []".

**Cause.** That message was the last attempt's, at 122 s, while the fault `reboot-cluster` had stopped every node. The earlier attempts had used the timeout of 2 minutes. In a traced run under the same load without faults, six attempts took 12 to 22 s each.
In one, a node refused 21 of the 768 requests as overloaded. An attempt fails if two holders of any shard refuse.

**Fix.** A node serves these requests before its queued reads, and refuses none for their wait.

**Cost.** Reads wait for one request per replica when an export starts.

**What is left.** Two of the six attempts were first attempts whose cut was under a second too old, because their staleness bound is only the time since the command began. The next attempt has a bound of 5 s.
A failed attempt still waits for the checkpoints of its other shards, so repeated faults can use up the timeout.

With the fix, the same `verify` on eight overloaded cores still lost its first export and named cut at 122 s, with the same message. Its earlier attempts were not traced; five faults fell into those 2 minutes.
An untried fix: count the timeout only while a shard has too few replicas, as the option's help says, and end an attempt at its first failed shard.

Known issue: on overloaded nodes an export or a named cut needs 20 s or more to retain its cut, and repeated faults in that time can exhaust its timeout. Raise `--timeout`.
