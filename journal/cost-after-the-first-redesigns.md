# Where the time goes after the first redesigns

Commit bec8c80b has the [short path](short-path.md), [loops that follow the load](router-loops.md), [clock checks beside reads](concurrent-clock-checks.md), the [row cache](row-cache.md), the [write cycle](write-cycle.md), [shard slots](shard-slots.md) and [partitions](node-partitions.md).
At 100,000 reads/s it gives **1.6 times** the reads per CPU second of 1750bcff. The goal is twice as many, at 300,000 reads/s and a p99 of 10 ms, and **it is missed**: 200,000 have a p99 of 13.5 ms, and 300,000 saturate the machine.

## Method

One 32-core AMD EPYC virtual machine ran nothing else: 256 shards, six nodes, three routers, 2,000,000 buyers, 40 ms between sites, an ordinary account, no TLS, and the generator of bec8c80b for both builds.

```sh
THREAD_CPU=1 IDLE_SECONDS=2 benchmarks/measure-mix 256 --buyers 2000000 --read-rate RATE --warmup 35s --duration 12s
```

The new build is loaded with table files, and 1750bcff with `INSERT`. The data has 490 MB, and fits in the new row cache. With 3 TB it will not, so part of the nodes' gain will not carry over.

## Every run, in order

No answer was wrong. Stolen CPU is the total of the whole run, about 90 s on 32 cores.

| Build | Reads/s | Stolen s | Server cores | Reads per CPU second | Point read p50; p99, ms | Transaction p50; p99 | Write p50; p99 | Staleness p99 | Pool timeouts |
|---|---|---|---|---|---|---|---|---|---|
| New | 100,000 | 1 | 7.09 | 14,108 | 2.6; 10.0 | 10.9; 27.7 | 97; 116 | 83 | 0 |
| 1750bcff | 100,000 | 2 | 10.84 | 9,222 | 2.9; 11.8 | 11.8; 29.6 | 97; 126 | 81 | 0 |
| New | 200,000 | 3 | 12.09 | 16,556 | 3.1; 13.6 | 12.7; 37.9 | 101; 121 | 80 | 0 |
| New | 300,000 | 5 | 19.59 | 15,278 | 53; 305 | 114; 408 | 183; 446 | 111 | 4,782 |
| 1750bcff | 100,000 | 2 | 11.29 | 8,861 | 2.9; 9.5 | 11.8; 27.4 | 97; 136 | 81 | 0 |
| New | 100,000 | 1 | 6.34 | 15,760 | 2.5; 6.2 | 10.6; 21.1 | 96; 107 | 76 | 0 |
| New | 200,000 | 0 | 12.27 | 16,319 | 3.1; 13.4 | 12.7; 36.6 | 101; 122 | 81 | 0 |
| New | 250,000 | 14 | 16.11 | 15,521 | 3.8; 19.2 | 15.6; 46.9 | 105; 131 | 87 | 0 |
| 1750bcff | 100,000 | 130 | 12.63 | 7,905 | 7.0; 64 | 28; 148 | 115; 232 | 120 | 0 |
| New | 100,000 | 23 | 6.80 | 14,745 | 2.6; 7.0 | 10.9; 22.7 | 97; 109 | 75 | 0 |
| New | 200,000 | **647** | 12.04 | 10,586 | 348; infinite | 496; infinite | 635; infinite | 220 | 770,006 |
| New, 24 nodes | 60,000 | 102 | 14.85 | 4,046 | 2.6; 14.5 | 10.9; 37.4 | 90; 109 | 78 | 0 |
| New | 60,000 | 25 | 5.65 | 10,613 | 2.8; 8.5 | 10.9; 29.4 | 96; 110 | 78 | 0 |
| 1750bcff, 24 nodes | 60,000 | 6 | 18.14 | 3,308 | 3.6; 61 | 14.5; 146 | 93; 232 | 86 | 0 |

The factor of 1.6 is the new median over the best run of 1750bcff, since the host disturbed its third run.

## CPU per read

In µs, from each thread's run time. The columns are the best run of 1750bcff, and the new build's median run at 100,000 and its first at 200,000.

| Threads | 1750bcff, 100,000 | New, 100,000 | New, 200,000 | Limit, estimated |
|---|---|---|---|---|
| Router loops in the kernel | 24 | 19 | 19 | 20 for the clients' sockets, measured with a C server on a slower machine |
| Router loops in user space | 30 | 14 | 16 | 2 |
| Node loops and their helpers | 40 | 25 | 19 | 10 for all of a node |
| Node pools: syncs and RocksDB reads | 6 | 3 | 2 | |
| Collectors, compilers, flushes and the routers' control loops | 9 | 6 | 4 | |
| All, from the processes' totals | 108 | 68 | 60 | About 30 |

A typical point read takes 2.6 ms, nearly all of it waiting: for the generator's poll, the router's tick of 1 ms, and the clock check or a node's reply. The [reply wait](reply-wait.md) removes the tick, and costs CPU. What delays the slowest 1% was not traced.

## What stands in the way

1. **The machine, at 300,000.** The servers took 19.6 cores and the generator 8.4, and their loops waited for 11 more. The busiest router loop ran for only 55% of the time. Router loops cost 41 µs per read there, against 35 at 200,000, probably because waiting for a core counts as busy, and so adds loops.
2. **Routers are 58% of the cost**, and over half of that is the kernel. Of 14 to 16 µs in user space, writes take about 3.5.
3. **The cost still grows with the nodes.** 24 cost 2.6 times what six do, where the goal is 1.5; that ratio has not improved. Their loops took 7.0 cores against 2.2, with 38,000 context switches a second against 7,000. Their pools took 1.75 against 0.31, and their compilers 1.5 against 0.2. Each node still has its own cycle, sync and peers.
4. **39% of shard reads miss the routers' cache** in every run.

## Single steps on the same kind of machine

One run each at 180,000 reads/s, after a warmup of 25 s, with under 2 s stolen. The routers are unchanged in all, so their column shows the machine's drift.

| Build | Node loops, cores | Router loops | Reads per CPU second | Point read p99, ms | Write p50 |
|---|---|---|---|---|---|
| The nodes of 1750bcff | 5.17 | 8.72 | 11,647 | 16 | 103 |
| With the first version of partitions | 5.74 | 8.79 | 11,220 | 13 | 103 |
| With the row cache instead | 3.69 | 7.19 | 13,409 | 24 | 99 |
| With the row cache, slots and a cycle of 4 ms | 3.77 | 8.44 | 13,333 | 12 | 103 |
| The same with 8 ms | Not sampled | Not sampled | 14,907 | 10 | 116 |

`thread_cpu.py` sampled the warmup in that last run: it looked for the routers' highest CPU, and their compilers take up to 9 cores then. It now looks at their loops alone.

## Faults, on 4ea1bdc7

The same mix at 100,000 reads/s ran twice with `--scenario site-kill --fault-duration 22s --warmup 25s --duration 42s`.

- In the first run no answer was wrong, every shard wrote after 1.25 s, and no read of the surviving sites failed. Their p99 was 21 ms in the median second and 692 ms in the worst, and 46 ms in the median second after the return.
- **The second run exited with status 1 and no report**, 85 s after the cluster's start. Its message was not kept, and the cause is unknown.

`verify --duration 3m --seed 9101` passed on 256 shards at its default rate, with faults, in its one run. It served 94% of the writes.

## Not measured

TLS, data larger than the cache, real machines, and the landed partitions against one loop.
