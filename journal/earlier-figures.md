# Earlier figures

These runs were in the manual, and are of earlier commits. [docs/performance.md](../docs/performance.md) has the current figures.

All runs are on AMD EPYC virtual machines with Temurin 25, with 40 ms between sites unless stated otherwise. Such machines differ in speed by
a factor of 2, so compare only figures of one run. CPU is that of all routers and nodes together, writes and replication included.
[Deployment](../docs/deployment.md#sizing) turns the figures into sizing advice.

## The marketplace mix

256 shards at 100,000 reads/s, with a sixteenth as many writes. Each range covers three runs, which alternated between the versions. No answer was wrong, and no request was refused or failed.

| Measure | Commit d2039dc9 | Release b02c3719 | Goal |
|---|---|---|---|
| Reads per CPU second | 9,715 to 11,979 | 7,550 to 8,105 | 20,000: missed |
| Point read p50 | 2.3 to 3.0 ms | 0.5 to 2.5 ms | |
| Point read p99 | 7.4 to 13.1 ms | 10.8 to 24.2 ms | 10 ms: met in two runs |
| Read-only transaction p50 | 10.2 to 12.1 ms | 3.9 to 19.8 ms | |
| Read-only transaction p99 | 38 to 54 ms | 47 to 87 ms | 25 ms: missed |
| Token read p99 | 28 to 40 ms | 11 to 32 ms | |
| Single-shard write p50 | 94 to 96 ms | 84 to 95 ms | |
| Single-shard write p99 | 120 to 134 ms | 99 to 142 ms | |
| Cross-shard write p99 | 324 to 338 ms | 287 to 363 ms | |
| Staleness p99, of the rows read behind an acknowledged write | 73 to 75 ms | 80 to 103 ms | 80 ms: met |
| Idle cores, 4 to 6 s after the start | 1.3 to 1.6 | 1.4 to 1.7 | |

By the medians, that is 1.43 times the reads per CPU second. A point read takes 2 ms longer, a write's p99 is 30% higher, and a token read's 21 ms.
The goal of 400,000 reads/s on 20 cores is not reached: a quarter of that load uses 8.3 to 10.3 cores. The cluster starts in 6 to 14 s and idles in 2.3 GiB.
Other shard counts were measured only on [a development build with ZGC](shared-nodes.md#with-shared-pools-zgc-and-polling-per-node).

```sh
IDLE_SECONDS=4 benchmarks/measure-mix 256 --read-rate 100000 --warmup 40s --duration 15s
```

Six nodes and three routers share one 32-core machine with the [load generator](details/benchmark.md), without TLS. The load is open-loop, reads and
writes share their connection pools, and every answer is checked. Both versions ran under the generator of d2039dc9; `CELLGATE` selects the cluster's installation.
In each version's first run, the host withheld about two cores.

## Faults

After each run of the mix, one site of its cluster is killed for 12 s, at the same load. Commit d2039dc9, over three runs with no wrong answer:

| Measure | Result | [Criterion](details/resilience.md#running-a-scenario) |
|---|---|---|
| Every shard saved a write after | 1.27 to 1.41 s | 3 s: met |
| The lost site's clients moved after | 0.17 to 0.19 s | 2 s: met |
| Reads refused or failed in the surviving sites | 0 | 0: met |
| Their slowest read | 479 to 578 ms; 0.1 to 0.3% of the reads in those 12 s took over 250 ms | 2 s: met |
| Their p99 for reads without a token | 203 to 379 ms in the worst second, and 38 to 49 ms in the median one | 25 ms: missed in every second |
| The same in the 18 s after the fault | 50 to 139 ms in the worst second, and 35 to 66 ms in the median one | 25 ms: missed in every second |
| Requests refused or failed in those 18 s | 0 | 0: met |

```sh
bin/cellgate bench --data-dir DIR --read-rate 100000 --warmup 10s --duration 40s --scenario site-kill --fault-duration 12s
```

Some reads wait for an election; see [pool size](../docs/clients.md#pool-size). The runs ended before the p99 was normal again.
In [a partition of a site](early-election.md), on twelve nodes, the worst second had a p99 of 389 to 762 ms.
Node losses and lagging replicas were measured at this load only on [the development build](shared-nodes.md#with-shared-pools-zgc-and-polling-per-node).

## Queries and transactions

On the same kind of machine, without the mix. The first three rows, and the settings below, were measured on development builds whose nodes used ZGC.

| Workload | Result | Script in `benchmarks/` |
|---|---|---|
| A join of five tables, 5,000 per second on 256 shards | p99 of 4.9 ms, after 20 s of warmup | `order_page.lua` |
| A lookup by a global unique key, on 256 shards | 1.05 to 1.20 times the CPU of a point read | `unique_lookup.py` |
| A job queue with `SKIP LOCKED`, 16 workers on 4 shards | 75 to 93 jobs/s | `job_queue.py` |
| All 22 TPC-H queries at scale factor 0.1, on 16 shards, three runs | 0.66 to 0.76 times the speed of one MySQL 8.4, as a geometric mean ([each query](tpch.md)) | `compare-tpch 0.1 1 16 4` |

## Settings that trade one cost for another

| Setting | Gains | Costs |
|---|---|---|
| `"pacing_interval_us": 0`, which turns [pacing](details/architecture.md#pacing) off | Up to 1 ms per hop under heavy load | More CPU per read |
| [`"commit_wait": true`](../docs/clients.md#pool-size) | Reads do not wait for a failover | Every write waits until all shards have closed its position; not measured |

## Bulk loads

| Limit | Cause | Remedy |
|---|---|---|
| Two round trips between sites per autocommit INSERT | One to a remote primary, and one from it to a quorum | Larger INSERTs, or several connections |
| One more per 4,096 keys of a shard | REPLACE, IGNORE, ON DUPLICATE KEY UPDATE, explicit transactions, and INSERTs above 12,288 keys or 2 MiB per shard execute in separate round trips | Plain autocommit INSERTs of a few MiB at most |
| A sixteenth of a node's heap per 7 s, for all its shards | [Recent versions](../docs/architecture.md#storage) stay in memory, and bulk writes wait for it. By calculation, about 13,000 rows/s with one secondary index per GiB of heap | A larger `-Xmx` for nodes |
| Error 9002 | A [saturated](details/resilience.md#overload) router thread admits 8 statements at a time, and more only within 0.5 s | At most 8 loading connections per router thread, or retry |
| Other writes wait, and reads are staler, by up to 2 s | A transaction of tens of megabytes replicates ahead of them | Statements of some thousand rows |

## Figures of release 711bf83

These runs have not been repeated. They had one replica per node, and `bench` had a pool for each class of request.

### Against MariaDB

Point reads give **1.0 to 2.0 times** the reads per CPU second of one MariaDB with no router, depending on the machine:

| Machine | MariaDB | cellgate | Ratio |
|---|---|---|---|
| Slower | 14,600 to 17,500 | 27,000 to 35,500, on both | 2.0 |
| Faster | 22,400 to 26,800 | | 1.0 to 1.2; 1.2 to 1.4 in a second sysbench setup |

`benchmarks/compare-mariadb` reads 1,000,000 rows with sysbench 1.0.20: Zipf keys (0.99), prepared statements, 128 closed-loop connections to one router
of 4 shards, and no writes. MariaDB 10.11 has a thread pool, a 2 GiB buffer pool and no binary log. The two alternate on the same 8 cores, and the client has others.

`benchmarks/queries/compare.py` runs single statements on both, on 8 cores with up to 1,000,000 rows, and compares their rows ([all runs](first-release-queries.md)):

| Statements | Time, against MariaDB's |
|---|---|
| Full scans, joins and large results | 0.6 to 1.6 times, on four shards in parallel. Filters and aggregates use 2 to 5 times the CPU |
| A short statement on one connection | Up to 0.6 ms more |
| Loading 100,000 rows | 5.5 times with 2,000 rows per INSERT, 2.2 times with 10,000, and 3.6 times on eight connections |

### Full size on 76 machines

256 shards in 1,280 node processes and 28 routers, with TLS and 60 million buyers, ran the mix from 27 [client machines](details/benchmark.md#several-client-machines) for
15 minutes, beside an export. No answer was wrong and no write was lost ([method and details](first-release-scale.md)).

| Measure | Result |
|---|---|
| Ten minutes at full load | 397,000 reads/s and 25,000 writes/s on 142 server cores, with a staleness p99 of 222 ms |
| Point read p99 | 38 ms on a router's host, where a bare TCP echo's was 46 ms. One client timed out for 3 minutes, while its only router's host was slowed |
| Two site losses at that load | All 85 new primaries within 1.4 s, and no read refused in the surviving sites. The lost site's clients queued for up to 9.2 s |
| Highest rate | 566,000 reads/s without an error, limited by the routers' hosts |

![Requests and latency through two site losses at 256 shards and 400,000 reads/s](scale-site-loss.svg)

### Overload and restarts

On 3 shards with one core per site, at twice capacity for 60 s, read goodput stayed above the capacity and no request timed out. Refusals had a p99 of 0.3 to 1.8 s.
A rolling restart refused nothing with spare CPU; on saturated hosts up to 1.4% of reads were refused or timed out ([commands and all runs](first-release-faults.md)).

### Export

| Measure | Setup | Result |
|---|---|---|
| Unthrottled rate, by `benchmarks/export_rate.py` | 3 GB on 4 shards, on one 8-core machine with 2 ms links | 276 to 309 MB/s to Parquet and 244 to 274 to CSV: about 70 MB/s per core of workers and nodes |
| Cost to reads, at the default rate | 12,000 reads/s on 2 shards of 3.1 GB | Read p99 4% higher |
| A cut held for two hours, by `benchmarks/export_hold` | 2 shards of 11.7 GB on six 2-core machines, with no added delay, beside reads and writes | No request failed. Memory followed the write rate, and extra disk stopped at one copy of the shard. Read p99 doubled after heavy rewrites, for an unknown reason |

By projection, 32 worker cores export 3 TB in 12 to 14 minutes. No unthrottled export of that size was timed ([all runs](first-release-export.md)).

## Other benchmarks

Each script in `benchmarks/` states its usage and requirements in its first lines.

| Script | Measures |
|---|---|
| `run-scenario`, `measure-capacity` | A scenario, or the capacity, with each site on cores of its own |
| `measure-resize` | The mix while nodes are added or removed |
| `rebuild_rate.py` | How fast an emptied node copies its replicas, and the mix beside it |
| `commit_latency.py` | Commits from each site, and token reads after them |
| `job_queue.py`, `write_contention.py` | A queue with `SKIP LOCKED`; hot rows and large writes |
| `unique_lookup.py` | A lookup through a global index, against a point read |
| `compare-tpch`, `order_page.lua`, `measure-spill` | TPC-H against MySQL 8.4; a join of five tables; point reads beside statements that spill |
| `named_cuts.py` | Creating a named cut, full against incremental exports, and an export beside the mix |
| `sqllogictest.py` | The results of SQLite's test corpus, against MySQL's |

## Background work

The throttle does not keep p99 within twice its normal value. One run each of `benchmarks/background_work.py`, with 256 shards on one machine of 32 cores and one disk, over the work's first 12 to 15 s:

| Reads/s, writes/s | Work | Its speed | Point read p50, p99 | Single-shard write p50, p99 |
|---|---|---|---|---|
| 100,000, 6,250 | None | | 2.8, 12 ms | 90, 115 ms |
| | Index on a table that the mix uses | 23,000 rows/s | 2.9, 274 ms | 91, 524 ms |
| | Two exports in a row | 9.3 s each | 218 ms, 1.6 s | 362 ms, 1.7 s |

With a node or a site down, that machine is overloaded by 50,000 reads/s and 12,500 writes/s: point read p99 is 0.3 to 2.6 s before the nodes return, and 2.5 to 3.9 s during their catch-up, with no errors.
At 25,000 writes/s on 200 seller rows, one node down makes nearly all requests time out.

## Runs of verify

These runs are of commit 71d2cb2, on AMD EPYC virtual machines. None lost a write or gave a wrong answer ([commands and details](first-release-faults.md#runs-of-verify)).

| Cluster | Faults | Available, by kind | Longest write outage |
|---|---|---|---|
| Local, 4 shards on 8 cores; 30 minutes each at 40 and 80 ms | 235 of all kinds; 17 to 19% of operations were excused | 94 to 99.5% | 2.7 s |
| Three 4-core servers 40 ms apart, 3 shards, TLS; nothing excused | Power loss, of all machines and of each site | 80 to 90% | 14.4 s |
| The same | Partitions, and wall clock steps of hours | 87 to 90% | 1.4 s |
| The same | Full, corrupted and slow disks | 98 to 100% | 7.8 s, while two sites were full |

After a power loss on all machines, a shard needs all five replicas once. If a site is lost again before that, writes wait for it, however
long it takes. [With one slower start](power-loss.md#after-the-fixes), the same schedule stops writes for 31 s, and passes only with the time without power excused.

A running node survives a full disk; a stopped one [needs 4 MiB](../docs/deployment.md#disks) to start. Damage to a table file is found when its block is
next read or compacted.

### 256 shards

One query in five reads every shard, so the default rate overloads a local cluster of 256 shards, and the run reports `LOW_AVAILABILITY`. On 32 cores, commit 10ae6c53 passes this with
four site losses and 86 to 99.9% availability. [Other runs](bugs/X-verify-default-rate-overloads-256-shards.md) failed on availability when the machine was busy.

```sh
bin/cellgate cluster up --data-dir DIR --shards 256
bin/cellgate verify --data-dir DIR --duration 90s --faults kill-site --seed 42 --rate 100
```

## Differential test

| Outcome against MySQL 8.4.2 | Statements |
|---|---|
| Same result | 86,306 |
| Same error code | 5,521 |
| Refused as unsupported | 8,173 (8.2%) |
| Different | 0 |

Other seeds still find rare differences: 4 in the 100,000 statements of seeds 9000 to 9199, each of a kind above. They are types, warnings or edge values,
usually with parameters of unusual types, which a `CAST` avoids.
