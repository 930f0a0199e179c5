# Reads that wait in a failover

## Problem

A connection that has written, or has read a write of its router, holds a token above the last position of a failed shard. Its next read of that shard
waits for the election. With one pool for reads and writes, that soon holds for every busy connection, and the worst second's read p99 was 0.9 to 1.2 s.

Such a read cannot be answered sooner. The old primary may still commit an entry below the token until its lease ends, and a reader that missed it would disagree with
others about the order of two writes. So the only choice is whether a token gets ahead at all.

## Options

`SharedPoolScenarioTest`, one simulated run each: 6 shards on 6 nodes, 40 ms links, 1,000 reads/s and 62 writes/s on 108 skewed keys, through one router. The pool
grows as needed. Another site fails after 1.5 s, and the run has 4,000 reads.

| A commit is acknowledged | Write p50 before, ms | Fault | Reads over 250 ms | Slowest read, ms | Connections |
|---|---|---|---|---|---|
| **At once (default)** | 81 | Killed | 13 | 911 | 51 |
| | | Silent | 87 | 911 | 141 |
| When every shard has closed it | 93 | Killed or silent | 0 | 7; with a node per replica, 103 | 68 |
| **When the site cut covers it (`commit_wait`)** | 141 | Killed or silent | 0 | 0 | 75 to 77 |

Waiting moves the stall from reads to writes, which then all wait through any failover, also those of healthy shards. It is off by default, because it adds the age of the
site cut to every write. A closed position is much cheaper to wait for, but it can lie above an undecided PREPARE. Reads of those rows still waited, and
a hot row that is in doubt on a failed shard would hold them for the whole election. So the option waits for the site cut.

On real processes, `bench --scenario site-kill` with 6 shards, 6,000 reads/s and shared pools gave this, in one run each on a machine with a load average near 100:

| `commit_wait` | Surviving sites' read p99 in the worst second | Reads over 250 ms | Single-shard write p50 | Cache hits |
|---|---|---|---|---|
| Off | 987 ms | 0.82% | 84 ms | 63% |
| On | 24.6 ms | None | 106 ms | 70% |

Holding acknowledgements only after a stall has been noticed was rejected on paper. The writes of the first 200 ms include the hot keys, and every read of those raises its token.

## The cost of the stricter exception

In a design that was later rejected, reads stop being raised once a shard [has no primary](read-your-writes.md#a-rejected-option-yield-only-while-a-shard-has-no-primary). For a silent site that is now known about 950 ms after the loss, not 400, which is
little before the election ends. In `ResilienceScenarioTest`, 27 reads of a just-written row waited, where at most 6 had. For a killed site it takes 200 ms.

A read that waits for the monitor's positions was polled every 5 ms. It now wakes when the monitor has updated them.
