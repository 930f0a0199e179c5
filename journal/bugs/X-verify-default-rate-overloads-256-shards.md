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
