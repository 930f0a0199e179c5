# X-verify: `verify` at its default rate fails on 256 shards

Verdict: breaks no promise.

Found while running `verify --faults kill-site` on a local cluster of 256 shards. 8202c94 failed in the same way. The only anomaly that remains after [the false outage](X-verify-outage-of-unwritten-shard.md) is `LOW_AVAILABILITY`.

**Cause.** Overload. One query in five reads the index of every shard, some with locks, so the cost of an operation grows with the shard count. On six nodes the event loops were up to 86% busy, statements held their locks for
seconds, and the writers' pools ran out of connections. On a shared machine it also failed with no fault. A profile of one node and one router showed no dominant method. That this overload gives timeouts and few errors 9002 during a recovery is B15.

These are all runs of `verify --duration 90s --faults kill-site --seed 42` with the shard sweep, on 32 cores. Each had four site losses, and none lost a write or gave a wrong answer.

| Rate | Other load on the machine | Lowest availability | Result |
|---|---|---|---|
| 100 | Heavy (load average 187) | 34% | Failed |
| 500 | Moderate | 39% | Failed |
| 100 | Moderate | 80.1% | Passed |
| 100 | Three compilations at its start | 86% | Passed |
| 500 | None | 68% | Failed |

The workload and the limit of 80% are unchanged. The manual now gives the rate for 256 shards.

## On six cores

With `--rate 100 --seed 701583707`, site b is down for 50 s. These single runs shared six pinned cores with other load. All failed; none lost a write or gave a wrong answer.

| Commit | Load average | Elections | Replica reads served | Autocommit writes served | Longest write outage |
|---|---|---|---|---|---|
| 28e42ed3 | 40 to 75 | 1,850 | 53% | 25% | 21 s |
| d2039dc9 | 30 to 85 | 4,647 | 30% | 12% | 83 s |
| f3b41511 | 70 to 90 | About 4,100 | 29% | 11% | 71 s |
| 59013f20 | 75 to 185 | About 5,600 | 17% | 6% | 101 s |

The later commits exceed the limit of 30 s for an outage, so this was probably a regression.

In a sample of d2039dc9, the nodes' blocking threads used 4.0 cores, and each event loop got 0.08. Their most frequent stacks create checkpoints of retained cuts, up to 24 at once per node.
Primaries then lose their quorums or hand over. An unconfirmed cause: before a321c601, the budget of file descriptors kept most cuts of long snapshots in memory.

Those checkpoints now [queue for a permit of the node](../export-start.md), which `CheckpointQueueScenarioTest` checks. With that, the same command passed on a quiet 32-core machine
in one run, with every autocommit write served. Neither six shared cores nor the default rate was run again.

## On eight cores, at the default rate

`verify --seed 9101` on 256 shards shared eight cores with the cluster, on a machine with a load average of 70 to 100. Each row is one run. All failed, and none lost a write or gave a wrong answer.

| Run | Served, by kind of operation | Longest write outage | Export and named cut |
|---|---|---|---|
| 50 s without faults, beside three `cuts create` commands | 27 to 71% | 13.8 s | Succeeded |
| 3 minutes with faults, with the fixes of B18 and K20 | 14 to 70% | 21.9 s | The first of each failed |
| The same, also with those of K36, R167 and R170; simulator tests shared two of the cores | 2 to 58% | 16.3 s | The same |

So the rate exceeds those cores' capacity. [K36](K36-overloaded-nodes-refuse-exports.md) has the failed export.

## On 32 idle cores

`cluster up --shards 256`, then `verify --duration 3m --seed 9101` at the default rate, on bbde3cdb, once. It still fails, with `LOW_AVAILABILITY` for primary reads (69% served), autocommit writes (62%) and write transactions (56%).
Replica, strong and snapshot reads were served at 84 to 92%. It reported no other anomaly, and its longest write outage was 9.7 s.

The most frequent errors, excused ones included, were "every connection was busy" in the client (20,281), refused connections (10,128), 1205 (3,373), 9002 (3,120) and 9001 (2,307).
For about 14 s after a pause of the whole cluster had ended, exports kept finding `node-a-0` unresponsive for 2 s at a time. Neither that nor the lock waits were traced.

## On ten cores, without faults

`verify --no-faults --seed 9101` shared ten cores with its cluster; other load ran on the other cores. Each row is one run of 30 to 60 s, and none lost a write or gave a wrong answer.

| Commit | Shards | Rate | Served, by kind of operation | Those cores were busy |
|---|---|---|---|---|
| 7db1afcd | 256 | 500 | 23 to 78% | Not read |
| 529d42b1 | 256 | 500 | 24 to 77% | Not read |
| 529d42b1 | 256 | 150 | 40 to 95% | 92 to 98% |
| 529d42b1 | 32 | 150 | 98 to 100% | 70 to 93% |
| 529d42b1 | 4 | 150 | 98 to 100% | 46 to 94% |

So the default rate is several times the capacity of ten cores, before and after the fixes, and the cost grows with the shard count. Statements that wait for a CPU hold their locks longer, which gives the errors 1205.
In the run on 32 cores, autocommit writes took 1.8 to 2.4 s and 41 to 62% were served from second 40 to 65, when no process was down.

On 32 idle cores and fa3e6310, one run of 45 s **without faults passed** at the default rate. It served 95 to 100% of each kind, with 43 to 79% of the CPU time in use. Autocommit writes still took 1.0 to 1.6 s on average, and 352 statements got 1205.
So the workload's busiest rows are near their capacity with no fault, and CPU time does not explain the failure there. What keeps their queues long after a fault is not traced.
