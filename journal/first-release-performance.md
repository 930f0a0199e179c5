# The first release: point reads, the mix and commits

Runs of the first release (711bf83) and of builds before it, with one replica per node and, where `bench` ran, one pool per class of request.
[docs/performance.md](../docs/performance.md) has the current figures.

Point reads, the marketplace mix, commits and idle cost. [Query performance](first-release-queries.md) covers other statements,
and [scale](first-release-scale.md) larger clusters. All runs use 4 shards, 40 ms between sites and AMD EPYC virtual machines with
Temurin 25. CPU is that of all routers and nodes together. Ranges are over three runs, and the read figures are from commit
29f53d7 on 32 cores, unless stated otherwise.

| Goal | Result | Met |
|---|---|---|
| Point select, 2 times MariaDB's reads per CPU second | 1.9 to 2.2 times on 8 server cores (median 2.0); 1.9 to 2.4 on 4 | At the median |
| The same in the text protocol | 2.4 to 2.6 times | Yes |
| The same in transactions | 1.5 to 2.1 times (median 1.9) | No |
| Uniform keys, or the router's cache off: 1 times | 1.5 to 2.2 with uniform keys; 1.4 to 1.5 with it off; 1.4 with both | Yes |
| Marketplace mix, 25,000 reads per CPU second at p99 of 10 ms | 13,400 to 14,000, with point read p99 of 5.9 to 6.5 ms | No |
| Staleness p99 of 200 ms | 157 to 158 ms at 120,000 reads/s; 205 to 220 ms at 200,000, where the machine is full | Yes, below that |
| Token read p99 of 25 ms | 16 to 17 ms in the mix; 3 to 21 ms after a cross-shard commit | Yes |
| Commit within 5 ms of its round trips | 2.5 to 4.4 ms over on warm JVMs; up to 8.2 ms on new ones | When warm |
| Idle node, 0.5% of a core | 0.86% at 256 shards, with TLS; 0.85% at 8 with injected links | No |

## Point reads against MariaDB

```sh
benchmarks/compare-mariadb    # needs sysbench and mariadb-server; ROUTER_CACHE_MIB=0 turns the router's cache off
```

sysbench 1.0.20 reads 1,000,000 rows over 128 connections to one router, with Zipf keys (0.99) unless they are uniform,
and no writes. MariaDB 10.11 has no router, a thread pool, a 2 GiB buffer pool and no binary log. The two alternate on the
same cores, and the client has others. sysbench is closed-loop, and checks only for errors; there were none.

| Case | Reads per CPU second | MariaDB | Reads/s | MariaDB |
|---|---|---|---|---|
| Prepared, six runs | 27,400 to 35,000 | 14,700 to 16,200 | 142,000 to 171,000 | 113,000 to 124,000 |
| Text protocol | 33,100 to 37,300 | 13,500 to 14,200 | 163,000 to 179,000 | 105,000 to 109,000 |
| 10 reads per transaction, six runs | 24,900 to 32,000 | 13,200 to 16,500 | 130,000 to 150,000 | 101,000 to 127,000 |
| Uniform keys | 25,400 to 34,900 | 15,200 to 16,600 | 142,000 to 167,000 | 117,000 to 128,000 |
| Router cache off | 19,600 to 22,200 | 13,600 to 15,000 | 114,000 to 132,000 | 104,000 to 116,000 |
| Router cache off, uniform keys | 21,600 to 22,800 | 15,300 to 16,200 | 127,000 to 134,000 | 118,000 to 126,000 |
| Prepared, 4 server and 4 client cores | 32,700 to 37,300 | 14,700 to 17,400 | 91,000 to 101,000 | 54,000 to 66,000 |

Servers have 8 cores unless stated otherwise. Each case has three runs with `WARMUP_SECONDS=20 RUN_SECONDS=5`; the other three
of six used the defaults, on another host. The p99 of prepared reads was 2.3 to 2.7 ms, against MariaDB's 1.8 to 3.0 ms. The table
is about as large as the router's cache, so uniform keys hit it too. The nodes' row cache is on in every run.

The ratio depends on the machine. On an 8-core virtual machine MariaDB gave 27,000 to 36,000, and an older cellgate build 1.2 to
1.3 times that; that comparison has not been repeated. A transaction takes 12 round trips for its 10 reads, and each costs the
router the same kernel work as a read. In a profile of that case the router spent 79% of its time in the kernel, including 30% in waking
other threads, and 17% in Java; for single reads the shares were 77%, 30% and 19%.

## Marketplace mix

```sh
bin/cellgate cluster up --data-dir DIR
bin/cellgate bench --data-dir DIR --read-rate 120000 --warmup 60s --duration 15s
```

The [load generator](details/benchmark.md) shares the 32 cores and uses 4 to 12 of them. Writes are a sixteenth of reads. No answer
was wrong or refused, and the router's cache answered 74 to 77% of shard reads.

| Reads/s | Server cores | Reads per CPU second | Point read p99 ms | Staleness p99 ms |
|---|---|---|---|---|
| 40,000, at commit ac38aaa | 4.7 to 5.2 | 7,700 to 8,500 | 2.8 to 3.4 | 119 to 128 |
| **120,000**, at commit ff98984 | 8.6 to 8.9 | **13,400 to 14,000** | 5.9 to 6.5 | 157 to 158 |
| 200,000 | 12.0 to 12.4 | 16,200 to 16,700 | 38 to 71 | 205 to 220 |

The runs at 40,000 had a 45 s warmup and lasted 10 s. [The journal](baseline.md#on-a-quiet-machine) has the figures of the tag `baseline`.
At 120,000 reads/s, only point reads have a p99 within 10 ms:

| Class | p50 ms | p99 ms |
|---|---|---|
| Point read | 1.1 | 5.9 to 6.5 |
| Read-only transaction | 6.1 | 19 |
| Token read | 2.4 | 16 to 17 |
| Single-shard write | 88 | 104 to 107 |
| Cross-shard transaction | 185 to 193 | 324 to 340 |

### Roofline

25,000 reads per CPU second is 40 µs per read. This is one more run at 120,000 reads/s, with frame pointers for `perf` and on a
contended host, which gave only 10,600:

| Part | µs per read |
|---|---|
| Routers, kernel: sending, which on loopback includes the peer's receive path | 17 |
| Routers, kernel: waking the client or node | 7 |
| Routers, kernel: receiving and polling | 8 |
| Routers, Java | 22 |
| Nodes, kernel | 9 |
| Nodes, Java: the reads that miss the cache, and each write on five replicas | 20 |
| Nodes, RocksDB | 3 |
| Log writes and fsync | 4 |
| Compilers, garbage collection and the rest | 5 |

A read comes with 1.3 client requests, counting `BEGIN`, `COMMIT`, writes and token fetches. The routers' kernel time alone
was never below 23 µs per read, at any load or thread count, which caps the mix near 43,000 on this machine before any other work.
MariaDB needs 62 to 68 µs here for a point read with no writes or replication. No Java method has over 4% of its thread's time.

### Pacing

A busy event loop polls its sockets once per `pacing_interval_us` (1 ms) instead of waking for each packet. A router's loop does so
when it gets at least 3 commands per interval, and its clients are idle for 4 intervals between commands on average. A node does
so when such loops send it more than one batch per interval. All connections of a paced loop see the delay.

| `pacing_interval_us`, one run each at commit 877ae24 | Reads per CPU second | p50 ms: point read, transaction, write |
|---|---|---|
| 1000, at 120,000 reads/s | 12,200 | 1.2, 6.3, 88.6 |
| 0, at 120,000 reads/s | 10,100 | 0.5, 2.3, 85.0 |
| 500, at 150,000 reads/s | 12,700 | 1.0, 4.5, 86.5 |
| 0, at 150,000 reads/s | 11,700 | 0.8, 3.3, 86.5 |

Set it to 0 if median latency matters more than CPU. Light and closed-loop loads are not paced: one sysbench client gets an
answer in 0.12 to 0.13 ms.

## Commits and token reads

```sh
benchmarks/commit_latency.py DIR    # needs PyMySQL
```

One writer on an otherwise idle cluster, 200 samples, on 8 cores at commit 877ae24. Each range is over three consecutive runs; the
first, on new JVMs, has the highest medians.

| Commit | Round trips | p50 ms | Token read afterwards in any site: p50, p99 ms |
|---|---|---|---|
| One shard, from its primary's site | 1 | 43.5 to 48.2 | 1.1 to 3.0, 5.2 to 18 |
| One shard, from another site | 2 | 83.5 to 86.8 | 1.0 to 2.3, 2.0 to 4.6 |
| Two shards, from their primaries' site | 1 | 42.5 to 44.4 | 1.9 to 4.1, 10 to 21 |
| Two shards, from another site | 2 | 83.1 to 84.9 | 1.6 to 3.0, 3.0 to 12 |

A read of a cross-shard write looks up the transaction's other PREPAREs in its own site. Above 16 shards it waits for RESOLVE instead,
up to 1.5 round trips.

## Idle cost

From the kernel's counters, shortly after a load; one run each.

| Cluster | Node, % of a core | Router |
|---|---|---|
| 256 shards on [65 hosts](first-release-scale.md), with TLS, over 15 s | 0.86 | 13% |
| 8 shards on one busy machine, with injected links, over 60 s | 0.85, in 49 wake-ups a second | 3.1% |

A wake-up with cold caches costs 100 to 200 µs on these machines. Ten a second are heartbeats, which staleness under 200 ms needs,
and ten belong to the two empty entries and their fsyncs.

## Memory

In five minutes of the mix at 8,000 reads/s on 8 shards, a node's live heap stays near 15 MiB. A router's grows by 10 MiB a
minute while its cache fills, up to `router_cache_mib`. Resident memory of all 43 processes rose by 8% in such a run at edd9801,
from caches and from garbage, which each process collects at 1.5 times its live size.
