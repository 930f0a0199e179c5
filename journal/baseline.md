# Baseline

The tag `baseline` is commit `fc21eca8cf4fb683bffa1eb549629e8bcd8d4525`, and `bin/mvn verify` passes there. Later versions
are measured against it. The figures below are from its parent, `da8cba6`, which lacks only the README.

**The machine was shared and overloaded**: a 32-core AMD EPYC virtual machine (Temurin 25) that other builds and
clusters kept at a load average of 33 to 67. The correctness, locality and memory results stand. The latency and CPU
figures include that contention, so do not compare with them: rerun this commit, alternating with the new one.

## Method

8 shards of 5 copies and 3 routers, each its own process, 40 ms between sites, default settings, new data.

```sh
bin/cellgate cluster up --data-dir DIR --shards 8
bin/cellgate bench --data-dir DIR --buyers 1000000 --read-rate 10000 --warmup 45s --duration 5m
```

Loading 2,032,000 rows took 23 s.

## Figures

9,999 reads/s and 622 writes/s for 300 s. **No wrong answer, refusal or failure.** 20,716 orders, 6,560 payments and
764 refunds reconciled.

| Class | Requests/s | p50 ms | p99 ms | p99.9 ms |
|---|---|---|---|---|
| Point read | 6,379.8 | 1.81 | 43.3 | 358 |
| Read-only transaction | 819.6 | 6.62 | 87.0 | 371 |
| Token read | 997.7 | 1.86 | 28.0 | 49.2 |
| Single-shard write | 601.1 | 85.0 | 126 | 163 |
| Cross-shard write | 21.2 | 195 | 293 | 371 |

- Point read p99 per second and site ranged from 1.4 to 467 ms, with a median of 9.9.
- Staleness, over the 218,798 rows that lacked an acknowledged write: p50 30 ms, p99 99 ms, maximum 216 ms.
- Servers used 9.45 cores: **1,058 reads per CPU second**, writes included. The client used 1.4 cores. With no traffic
  the same cluster used 1.87 cores. Routers took about 280 CPU seconds each and the nodes of shard 0 about 70 each,
  load included. This rate is far below capacity per process, so it does not show the marginal cost of a read.

## Locality

| Router counter, during the measurement | Shard reads |
|---|---|
| `router_reads_local_replica_total` | 3,437,906 |
| `router_reads_remote_replica_total` | 0 |
| `router_reads_primary_total` | 0 |

The nodes agree: `reads_served` was 0 on every primary.

## Memory

All 43 processes, in MiB:

| Second | 0 | 60 | 120 | 180 | 240 | 300 |
|---|---|---|---|---|---|---|
| Resident | 14,214 | 14,225 | 14,278 | 14,335 | 14,387 | 14,458 |
| Heap after the last collection | 6,212 | 6,260 | 6,306 | 6,353 | 6,399 | 6,444 |

That is not flat: it rises 0.8 MiB/s, or 1.7% of resident memory in 5 minutes, which looked like a leak. To find out,
we ran another 5 minutes on the same cluster and forced full collections with `jcmd PID GC.class_histogram`:

| Seconds after the first histogram | 0 | 82 | 161 | 244 |
|---|---|---|---|---|
| Live objects in 40 nodes, MiB (without filler objects) | 488 | 486 | 484 | 487 |
| Live objects in 3 routers, MiB | 39.7 | 39.9 | 40.2 | 40.1 |

Live memory is flat. The 6 GiB is garbage in the nodes' old generations, which the young collections do not reclaim.
Most of it was there before the measurement. The slope is probably cached log entries and row versions, which live long
enough to be promoted. Resident memory ended that run at 10,721 MiB. A smaller heap limit for nodes would lower it.

The second run also had no wrong answer, refusal or failure, and 99.97% local reads. Its latency was far worse: point
read p50 17 ms and p99 9.6 s, and staleness up to 2.7 s. The load average was near 80 at its end, and the histograms
paused every process. Token reads, which have more connections per request, kept a p99 of 80 ms, so most of that tail
was a backlog in the client: point reads get enough connections for a mean latency of about 12 ms.

## The promises and the demo

At this commit `SiteLossIT`, `PartitionIT`, `CrashRecoveryIT`, `ReplicaReadIT`, `BenchIT` and `DemoIT` pass (20 tests).
`bin/cellgate demo` took 101 s from a fresh clone, build included, pinned to 2 of the shared cores, with Maven's
dependencies already downloaded.

## On a quiet machine

32 cores running nothing else, 4 shards, `bench --read-rate 50000 --warmup 45s --duration 15s`, three runs: 3,050, 3,103 and
3,116 reads per CPU second, point read p99 of 9.0 to 12.2 ms, and no wrong answer.

For comparison with the rows of [first-release-performance.md](first-release-performance.md), by its methods:

| Run at the tag | Reads per CPU second | Other figures |
|---|---|---|
| sysbench, prepared | 14,000 to 15,000 | 62,000 to 64,000 reads/s |
| The mix at 40,000 reads/s, without a cache | 2,630 to 2,680 | 15.0 to 15.2 server cores, point read p99 of 12 ms, staleness p99 of 97 to 108 ms |

## The cost of the site-loss and overload work

The mix at 120,000 reads/s, alternating three times on one 32-core machine, before and after the changes to admission control, compiler priority and replica choice.
Neither difference exceeds the older commit's range.

| Commit | Reads per CPU second | Point read p99, ms |
|---|---|---|
| f5daf62 | 13,112, 13,685, 14,940 | 8.4, 7.0, 6.2 |
| ff98984 | 13,414, 13,553, 14,007 | 6.5, 6.5, 5.9 |
