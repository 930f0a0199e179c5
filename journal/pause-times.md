# Collector pauses of a large cluster

## Problem

At 200,000 reads/s a router was paused for 2 to 3% of the time, and had a full collection of over 100 ms about once a minute. Either alone decides a p99.

## Method

256 shards on six nodes, on a quiet 32-core AMD EPYC machine, with 30 s of warmup and windows of 12 to 25 s. Each site had other options, which changed sites between runs.
Pauses are the safepoints above 0.5 ms in `-Xlog:safepoint`. There were 17 runs on three machines, and the same options gave pauses twice as long in some runs as in others. No answer was wrong.

## Routers

At 200,000 reads/s. CPU is relative to the parallel collector in the same run.

| Options | Pauses per second | Mean young pause, ms | Full collections | CPU | Resident MiB |
|---|---|---|---|---|---|
| Parallel, 96 MiB young, 2 threads | 2.7 | 8 | 112 ms | 1 | 520 |
| Parallel, 512 MiB, 4 threads, no resizing | 0.6 | 7 | 83 to 134 ms | 0.98 | 880 |
| Parallel, 768 MiB, touched at the start | 0.4 | 8 to 9 | None in two runs | 0.97 to 1 | 1,630 |
| **G1, 512 MiB, 4 threads** | 0.5 | 7 | None | 0.98 to 1.03 | 1,010 |
| ZGC | None | | None | 1.05 to 1.14; 1.18 to 1.46 at 100,000 reads/s | 3,900 |

At 100,000 reads/s, resizing the spaces made the pauses at 512 MiB 12 to 19 ms, against 12 to 14 without it in those two slow runs. Eight threads gained about 1 ms.
I took the full collections for those of the code cache, and `-XX:SweeperThreshold=100` changed nothing: they come from `OldGenerationLimit`.
The options against deoptimization cost 11 to 15% more CPU, so routers with more than eight cores still omit them.

G1 is used by a router with more than eight cores and 15 GiB of memory, unless its local cluster has at most 32 shards or `CELLGATE_JAVA_OPTIONS` sizes the heap or chooses a collector.
The median second's point read p99 fell by 0.6 ms at 100,000 reads/s and by 2 ms at 200,000. The larger gain is in the worst second at 200,000: 14 and 17 ms, against 42 to 125.

## Nodes

| Options | Pauses per node and second at 100,000 reads/s | Mean pause, ms | Notes |
|---|---|---|---|
| G1 chooses the young size | 0.8 to 1.6 | 7 to 23 | The young generation is at least 5% of the heap, and grows with it |
| 32 MiB | 1.7 to 2 | 6 to 12 | |
| **24 MiB** | 2.2 | 5 to 6 | |
| 16 MiB | 3.6 to 3.9 | 5 to 9 | Half as much collector CPU again as 32 MiB |
| 32 MiB, 8 threads | 1.6 | 14 | No shorter than with 4 |
| 32 MiB, concurrent refinement | | | At 200,000 reads/s, the same pauses for twice the collector's CPU |
| ZGC | None | | 17 to 22% more CPU, twice to four times the memory, and no lower p99 |

Nodes with more than 32 replicas use 24 MiB. The gain is small, and is only against the runs in which G1 chose a large size: in two runs at 200,000 reads/s, point read p99 was 13.9 ms with it and 14.5 without.
Its cost for bulk writes was not measured. Default inlining changed a node's CPU by -12 to +8%, which is the difference between sites. Nine nodes instead of six cost 11% more CPU per read in one run, so `LocalSizing` is unchanged.
