# The first release: faults and overload

Runs of the first release (711bf83) and of builds before it, with one replica per node and, where `bench` ran, one pool per class of request.
[docs/performance.md](../docs/performance.md) has the current figures.

![Requests, latency and lag while site a is killed for 20 s](site-loss.svg)

Site a is killed for 20 s under 7,300 reads/s. Writes to its shard wait 1.4 s, and the other sites refuse no read.

## Site loss and other faults

- **No site loss refused a read in the surviving sites** (24 runs). Writes resumed within 2.3 s, and nothing was in doubt for more than 1.6 s.
- **No site loss kept the read p99 within 10 ms in every second.** In the worst second it was 61 to 291 ms on sites sized for latency, and 0.3 to 1.7 s on saturated ones.
- Routers avoid a lagging or paused replica after 0.36 to 0.44 s.
- A rolling restart refused nothing on sites sized for latency. On saturated ones it caused from no error to 1.4% of read requests refused or timed out.
- No run had a wrong answer.

3 shards, 40 ms links and no TLS, on 8-core AMD EPYC virtual machines. Each site and the client have their own cores, and a site's cores are shared by a router and five nodes.
Unless it says otherwise, each row is one run of commit `442942b`, and all site loss, slow replica and rolling restart runs of the two settings are listed. A p99 is that of one second's reads without a token,
and a read-only transaction of up to six statements counts as one read.

| Setting | Cores per site | Capacity: the highest 10 s step with one site down, no error, and |
|---|---|---|
| Sized for latency | 2 | A median p99 within 10 ms |
| Saturated | 1 | A median point read p99 within 100 ms |

```sh
# Sized for latency. The capacity run has 9 steps of 750 reads/s from 3,000.
SITE_CORES=2 LOST_SITE=b benchmarks/measure-capacity out 3000 750 9
SITE_CORES=2 benchmarks/run-scenario out --warmup 100s --read-rate 7300 --scenario site-kill --fault-duration 20s --duration 40s
# Saturated.
LOST_SITE=b benchmarks/measure-capacity out 12000 2000 9
benchmarks/run-scenario out --warmup 100s --connection-factor 8 --read-rate 22500 --scenario site-kill --fault-duration 20s --duration 40s
```

| Machine | Setting | Two sites' capacity, reads/s | Load, reads/s | Steal time in its runs |
|---|---|---|---|---|
| A | Saturated | Below 14,000, measured at 12% steal time | 9,600 | Up to 2% |
| B | Saturated | Below 14,000, measured at 6% steal time | 9,600 | 4 to 9% |
| C | Saturated | 28,000, the highest step | 22,500 | Up to 1% |
| D, E, F | Sized for latency | 9,000, the highest step | 7,200 or 7,300 | Up to 2% |

The load is 80% of the capacity where that was found; on A and B the share is unknown. Capacity is rough: a machine's speed can halve within minutes, and D to F missed 10 ms
at some lower steps. At these rates [pacing](first-release-performance.md#pacing) alone brings a transaction's latency near 10 ms.

### Site loss, sized for latency

| Fault | Machine | Writes resume, s | Oldest in doubt, s | Median p99, ms | Worst p99, ms | Seconds above 10 ms | Lag after 10 s, ms | Worst p99 after the return, ms |
|---|---|---|---|---|---|---|---|---|
| Kill a | D | 1.4 | 0.2 | 12.7 | 291 | 20 of 20 | 92 | 20 |
| Kill b | D | 1.5 | 1.0 | 9.3 | 82 | 7 of 20 | 79 | 12.6 |
| Kill c | D | 1.4 | 0.9 | 10.2 | 106 | 12 of 20 | 95 | 26 |
| Partition a | D | 1.5 | 1.0 | 13.8 | 130 | 20 of 20 | 102 | 21 |
| Partition b | D | 1.3 | 0.2 | 10.6 | 107 | 10 of 20 | 81 | 21 |
| Partition c | D | 1.4 | 0.2 | 10.6 | 80 | 14 of 20 | 87 | 16.5 |
| Pause a | D | 1.4 | 0.8 | 11.3 | 94 | 13 of 20 | 86 | 19.5 |
| Pause b | D | 1.4 | 1.0 | 10.1 | 73 | 10 of 20 | 84 | 12.9 |
| Pause c | D | 1.4 | 0.9 | 9.0 | 61 | 3 of 20 | 97 | 15.8 |
| Kill a, 10 min | E | 1.4 | 0.9 | 8.2 | 122 | 96 of 600 | 121 | 9.2 |
| Wipe b, 10 min | F | 1.4 | 1.1 | 8.6 | 73 | 120 of 600 | 104 | 22 |

Without a fault, the worst of 40 seconds had a p99 of 9.6 ms. The worst second of a fault is that of the loss, when the moving clients log in and new code is compiled. Point reads alone
were above 10 ms in 7 and 8 seconds of the two 10-minute runs. No request failed after a return.

### Site loss, saturated

| Fault | Machine | Writes resume, s | Oldest in doubt, s | Median p99, ms | Worst p99, ms | Seconds above 10 ms | Lag after 10 s, ms | Worst p99 after the return, ms |
|---|---|---|---|---|---|---|---|---|
| Kill a | A | 2.0 | 1.2 | 111 | 918 | 20 of 20 | 133 | 455 |
| Kill b | A | 2.2 | 1.6 | 120 | 909 | 20 of 20 | 165 | 412 |
| Kill c | A | 1.5 | 1.0 | 38 | 295 | 20 of 20 | 100 | 97 |
| Partition a | A | 1.7 | 1.5 | 42 | 1,122 | 20 of 20 | 110 | 103 |
| Partition b | A | 2.1 | 1.5 | 90 | 1,679 | 20 of 20 | 112 | 194 |
| Partition c | A | 1.9 | 1.0 | 87 | 1,245 | 20 of 20 | 137 | 274 |
| Pause a | A | 1.7 | 1.1 | 91 | 1,409 | 20 of 20 | 120 | 281 |
| Pause b | B | 1.5 | 1.2 | 40 | 1,327 | 20 of 20 | 85 | 236 |
| Pause c | B | 1.7 | 1.2 | 90 | 946 | 20 of 20 | 95 | 165 |
| Kill a, 10 min | B | 1.9 | 1.4 | 26 | 877 | 598 of 600 | 327 * | 264 |
| Kill a | C | 2.1 | 1.3 | 253 | 877 | 20 of 20 | 262 | 47 |
| Partition a | C | 1.8 | 1.3 | 582 | 934 | 20 of 20 | 157 | 1,057 |
| Wipe b, 10 min | C | 1.7 | 0.9 | 74 | 1,016 | 597 of 600 | 405 * | 897 |

\* One sample, minutes after the loss, was more than twice the highest lag before the fault.

After the 10-minute kill, the restarted router refused 5 writes with 9002, and writes through it took up to 4 s for its first 10 s. No other return had an error.

In both settings, the slowest token read took less than the failover. Requests in flight to the lost site's router fail, and so can transactions that were open on its primaries.

### A slow replica

Sized for latency, on E and F. No read was refused.

| Fault | Avoided after | The site's p99 before | From 1 s after the fault | Most waiting reads |
|---|---|---|---|---|
| 20 s behind | 387 ms | 8.6 ms | 8.9 ms | 4 |
| Paused | 364 ms | 8.9 ms | 8.7 ms | 1 |
| 1 s per fsync | Not needed: lag within 116 ms | 9.2 ms | 9.2 ms | 3 |
| 20 s behind, the site's only replica | 439 ms | 4.2 ms | 3.2 ms | 36 |
| Paused, the site's only replica | 375 ms | 4.5 ms | 4.0 ms | 9 |

The last two rows' p99 is that of point reads of the other shards. With the affected shard it was 44 ms, one round trip more.

### Other faults

| Scenario | Load | Result | Missed |
|---|---|---|---|
| Rolling restart, a node every 10 s | F, sized for latency | No read refused, no write failed; worst p99 56 ms | |
| The same | B, saturated | No write failed | 29 read-only transactions got 9001, and reads waited for up to 7 s. The last restart ended after the run |
| The same, two runs at each rate, commit `71d2cb2` | One core per site of a 32-core machine | No error at 11,000 reads/s; point read p99 1.0 and 2.7 s | At 16,000 reads/s, 31,000 and 32,000 reads were refused or timed out, and 0 and 969 writes failed: starting JVMs share their site's only core |
| No quorum for 60 s, four runs side by side on 32 cores | 2 cores per site, 4,000 reads/s | In doubt for 60 to 62 s; no read of another shard refused, p99 5.5 to 6.5 ms | |
| Hot row, two runs | 2 cores per site, 4,000 reads/s | No refusal, failure or election; site cut within 181 ms | |
| 10,000 waiting connections, two runs | The same | 10 router threads before and during; 16 KiB per connection; no other read refused | That router's p99 was 34 and 17 ms. Its young collections take 40 to 50 ms instead of 5 to 9 |
| UPDATE of 300,000 rows, three runs | The same | No refusal, failure or election; 2.0 to 2.8 s each | Site cut 0.7 s old, and 1.1 s in two runs with 8 to 10% steal time |
| 20 MB value, three runs | The same | No refusal, failure or election; 0.4 to 1.7 s each | Site cut 0.8, 0.9 and 1.4 s old |

The 29 refusals came when a drain moved a primary to the node that had restarted a moment before, on a saturated core. Its writes took 3 s and held the site cut back as long, so slow
transactions passed the 5 s staleness bound. On hosts with little spare CPU, wait a minute between two replicas of one shard.

While a transaction of tens of megabytes replicates, other writes to its shards wait behind it, for about 1.3 s in these runs, and it holds the site cut back. Split bulk changes into
statements of some thousand rows to avoid that. `CELLGATE_JAVA_OPTIONS='-Xms400m -XX:+AlwaysPreTouch'` on nodes kept the large UPDATE's site cut within 0.9 s, for 310 MiB more each.

## Overload

At twice capacity for 60 s, read goodput stayed above the capacity, no request timed out, and there was no election or wrong answer. **Refusals miss
the scenario's p99 of 100 ms**, and **writes get less than their share**.

```sh
benchmarks/measure-capacity out 12000 3000 9
benchmarks/run-scenario out --warmup 120s --read-rate 13500 --capacity 27000 --scenario overload --duration 90s
```

3 shards and 40 ms links on two 8-core AMD EPYC virtual machines, with one core per site and five for the client. Capacity is the highest step with no error
and a median per-second p99 of point reads within 100 ms. The load before and after is half of it. These are all runs of commit `ff98984`; steal time was under 1%.

| Capacity, reads/s | Reads/s answered | Writes/s saved, share of the capacity's | Refusal p99 | The same for point reads in the median second | Read p99 2 s after the drop, and its limit |
|---|---|---|---|---|---|
| 27,000 | 32,900 | 700, 42% | 0.7 s | 93 ms | 25 ms, 63 ms |
| 27,000 | 38,500 | 1,350, 80% | 0.7 s | 63 ms | 23 ms, 46 ms |
| 27,000 | 35,900 | 1,100, 65% | 0.3 s | 67 ms | **59 ms**, 45 ms |
| 24,000 | 30,900 | 820, 55% | 1.4 s | 80 ms | 39 ms, 71 ms |
| 24,000 | 34,800 | 1,360, 90% | 1.1 s | 68 ms | 40 ms, 42 ms |
| 24,000 | 31,400 | 900, 60% | 1.8 s | 64 ms | 22 ms, 59 ms |

- The slow refusals are mostly those of the first 3 to 12 s, while the backlog from before the shedding drains.
- A refusal costs a router about as much as an answer from its cache. Not far above twice capacity, refusals alone fill the core and the clients' backlog grows again,
  so limit the request rate in the clients or the load balancer as well.
- Shedding trades throughput for latency. Without it, the first machine answered 35,000 to 54,000 reads/s and saved every write, but reads waited for seconds,
  and two of three runs had over 500,000 timeouts.
- sysbench with 256 to 2,000 threads against one router thread was never refused.

## Runs of verify

All runs are of commit 71d2cb2, on AMD EPYC virtual machines. None lost a write or gave a wrong answer.

### Random faults

Each run had its own 8-core machine, with 4 shards, all kinds of fault and 500 operations/s. Neither run had a
violation.

```sh
bin/cellgate cluster up --data-dir DIR --link-rtt 40ms
bin/cellgate verify --data-dir DIR --duration 30m --seed 3140
```

| Round trip | Duration, seed | Faults | Operations | Acknowledged writes | Exports | Available, by kind | Longest write outage | Stalest read |
|---|---|---|---|---|---|---|---|---|
| 40 ms | 30 min, 3140 | 125 | 947,686 | 167,091 | 106 | 94.1 to 99.5% | 2.1 s | 4.72 s |
| 80 ms | 30 min, 3080 | 110 | 946,424 | 161,477 | 96 | 95.0 to 98.5% | 2.7 s | 4.60 s |

Availability and outages leave out the excused failures, which were 17 to 19% of all operations. No export failed.

### Separate machines

Three 4-core servers were [deployed](../docs/deployment.md) as the three sites, 40 ms apart, with TLS and 3 shards. A fourth machine ran
`cellgate verify --config topology.json --duration D`. Every run passed with nothing excused.

| Run | Faults | Operations | Acknowledged writes | Available, by kind | Longest write outage |
|---|---|---|---|---|---|
| Power loss: 5 min, `--rate 1000` | All machines three times for 2 s, and each site once for 10 s. Unsynced writes were dropped and `/dev/shm` was cleared | 317,916 | 61,673 | 80.4 to 90% | 14.4 s |
| Partitions and clocks: 4 min | One site cut off for 40 s and another for 15 s; one cut off one way for 35 s; one link for 15 s. Each server and the client stepped its wall clock 12 times, by one or two hours either way | 127,302 | 24,655 | 87 to 90% | 1.4 s |
| Full and corrupted disks: 5 min | One site full for 70 s, then the other two together for 10 s. 16 bytes corrupted in a log segment, and in another node's table file; both nodes rebuilt by themselves | 159,849 | 34,663 | 98 to 99% | 7.8 s, while two sites were full |
| Slow disks: 200 s | One site at 20 operations/s, then another at 200 operations/s and 2 MiB/s, for 60 s each | 106,652 | 23,131 | 98 to 100% | 2.5 s |

The power-loss run is close to the 80% limit, because it counts the time without power and the 6 to 9 s of each `cluster start`. Excusing the first
gives 89 to 92% and 11.6 s; excusing both gives 96 to 98% and 1.6 s.

After a power loss on all machines, a shard needs all five replicas once. If a site is lost again before that, writes wait for it, however
long it takes. [With one slower start](power-loss.md#after-the-fixes), the same schedule stops writes for 31 s, and passes only with the time without power excused.

A running node survives a full disk; a stopped one [needs 4 MiB](../docs/deployment.md#disks) to start. Damage to a table file is found when its block is
next read or compacted.
