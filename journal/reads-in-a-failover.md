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

## Held replies

The sections above describe the design before the [early election](early-election.md). A router now holds a reply until every shard has closed its position, nodes push that position every 5 ms,
and a read skips a PREPARE that another participant lacks at its cut. `commit_wait` no longer waits for the site cut: it only forces the hold.

| Departure from the model | Reason |
|---|---|
| Replies are held only while that is cheap (`HoldPolicy`) | An idle shard closes a position every 100 ms, which a light load would pay on each write |
| Commits still wait up to 1.5 s for a shard that has lost its primary | It protects reads when no election is early: a silent single node, or a noisy machine |
| Connections with `read_mode` `strong` or `primary` are held only when they leave that mode | Their reads wait for an election anyway |
| Reads with a client's token are held too | The token stays on a pooled connection. This costs token reads about 15 ms at the p99 at 3,000 reads/s, and 2 ms at 100,000, measured against point reads of the same run |

**A mistake.** The first version also held each locking statement, because its keys raise other connections' cuts. The statement then waited, with its locks, for the site to close its shard's last commit.
In the simulator, a transaction of ten statements 10 ms apart took 690 ms at `READ COMMITTED` and 240 ms at `REPEATABLE READ`. It takes 180 ms now that only its end waits (`CurrentReadRecorder`).

**Why a skipped PREPARE commits above the cut.** A commit position is the highest of the PREPAREs, and the other participant has closed the cut without one. A deleted record is below that participant's watermark, and a
forced recovery raises the watermark with its first entry, before the new epoch closes a position. In both cases the lookup answers `EXPIRED`, and the read waits.

### What each part gains

The slowest read in `SharedPoolScenarioTest`, through a kill, pause or partition of a site:

| Parts | Slowest read |
|---|---|
| None (first table) | 911 ms |
| Early election and forced hold | 533 to 763 ms, on rows in doubt |
| And skipped PREPAREs | At most 10 ms |

The gain of the 5 ms pushes alone was not measured. In that test, holding adds at most 10% to the median write.

### Real processes

`benchmarks/run-scenario` and `summarize_site_loss.py`, one run each, without TLS. The p99 is that of the surviving sites' reads without a token. No run refused such a read or gave a wrong answer.

| Machine and load | Build | Fault | Every shard writes | p99 in the worst, median second | Reads over 250 ms |
|---|---|---|---|---|---|
| Busy machine, one core per site, 24 shards, 3,000 reads/s | 28e42ed3 | Kill | 1.49 s | 963, 29 ms | 1.9% |
| | New | Kill | 1.04 s; 1.22 s | 506, 17 ms; 590, 26 ms | 0.19%; 0.84% |
| | New | Pause | 1.20 s | 68, 14 ms | None |
| Quiet machine, 7 cores and two nodes per site, 256 shards, 100,000 reads/s | da66e4fa | Kill | 1.44 s | 778, 91 ms | 3.8% |

**The goal of 25 ms in every second is missed.** The second kill and the pause logged each shard read over 60 ms. After the pause the survivors had none. In the 3 s after the kill, 24 of 424 had a cut above the
site's closed position, and they ended in bursts on all shards. So they seem to wait for CPU: a kill moves the clients at once, and their logins coincide with the elections. No profile confirms that.

At 100,000 reads/s all 85 elections ended within 60 ms of each other. Read-only transactions had a p99 of about 65 ms before the fault, and point reads stayed at 200 to 360 ms for 4 s after it, far longer than any shard stood still.
That suggests saturated event loops on the four surviving nodes. Routers also stopped holding three times in that run, at unknown moments, so the threshold for stopping was doubled afterwards.
The write p50 before the fault was 93 ms and the p99 116 to 131 ms; the run of the old build beside it failed on a wrong option.

### A partition at 100,000 reads/s

Quiet 32-core machine, 256 shards, 7 cores and four nodes per site, no TLS, 35 s of warmup, a partition of 12 s, three alternating runs. The builds differ by more than this design.
The host starved one run of 28e42ed3, whose latency was 7 s before the fault, so it is left out.

| | 28e42ed3 | 493b5a57 |
|---|---|---|
| Every shard writes after | 1.59, 1.68 s | 1.23, 1.26, 1.23 s |
| Point read p99 in the first second | 905, 918 ms | 96, 133, 239 ms |
| p99 of reads without a token, worst second | 1,180, 1,139 ms | 762, 389, 485 ms |
| Reads over 250 ms | 6.8%, 9.5% | 1.3%, 0.8%, 0.8% |
| Write p50 before the fault, slower surviving site, median second | 96, 92 ms | 101, 96, 97 ms |
| Write p99, likewise | 228, 138 ms | 136, 113, 111 ms |

Both builds fall behind from the partition's tenth second until the run ends; the cause was not profiled. **In each run one of the three routers stopped holding 10 to 15 s before the fault.** The output does not say which,
so it may be a survivor. `commit_wait` prevents that, and was not measured here. No election and no silence preceded the fault.

### Faults with TLS

`cellgate verify` on 6 shards with `commit_wait`, on four cores of a machine with a load average near 100. No run had a wrong answer.

| Run | Result |
|---|---|
| 200 s, faults drawn from site partitions, pauses and kills, node crashes, transfers and late RESOLVEs | Passed. The longest write outage was 1.9 s |
| Eight pauses of 200 ms, of a node or of a site's nodes | Passed. 7 detections of silence, and no election |
| Eight busy loops on the same cores, just after the start | No silence, and no election other than 3 transfers. **It failed the availability check**: 70 to 84% were served, mostly because the client's connections were all busy. The old build was not run |

## What slow reads waited for

With no fault, read-only transactions had a p99 of 38 to 54 ms, and routers stopped holding replies for an unknown reason. A temporary build recorded a histogram of each kind of wait in routers and nodes, the collectors' pauses and each loop's CPU.
Quiet 32-core AMD EPYC, `benchmarks/measure-mix 256 --read-rate 100000`, six nodes, no TLS, **one run for each column or row** unless stated.

### A primary did not close its own position

Batches closed a shard's position on its followers every 5 ms, but on its primary only entries and a timer of 100 ms did. A node pushes the minimum of all its replicas, so the pushes were older than the slow reports, and never had an effect.
Holds then cost more than `HoldPolicy` allows. Without them a transaction's cut lay above some shards' closed positions. A primary now closes its own position every 20 ms under load.

| | Before | After | And nodes with `-Xmn24m` |
|---|---|---|---|
| Age of a node's pushed position: p50, p90, ms | 93, 130 | 55, 64 | 53, 59 |
| Share of the time that routers held replies | A third | All | All |
| Reads a second that waited for a closed position | 2,234 | 39 | 29 |
| Node's collector pause, p50, ms | 19 | 16 | 4 |
| Read-only transaction p99, ms | 50 | 32 | 19 to 22 in nine seconds of ten, and 40 |
| Token read p99, ms | 33 | 26 | 18 to 23 |
| Write p50, p99, ms | 94, 127 | 94, 123 | p99 109 to 124 |

The last column is from the 10 s before a partition, in the slower of two sites. Leaving primaries out of the minimum would cost nothing, and was not built: a site's only replica serves reads while it is primary for a few seconds.

| Wrong guess | Measurement |
|---|---|
| Transactions wait for rows in doubt | 730 to 810 reads a second do, but for 2 to 3 ms at the median and 4 to 5 at the p90 |
| The lookup of an outcome starts too late | 46 lookups a second waited for their cut before the change, and none after it |
| ZGC on nodes removes the rest | Transactions 28 ms and token reads 45 ms; after a site kill, 651 ms in the worst second against 204 |

### After a site loss

**A full collection.** About 5 s after a kill, each of three runs had a router pause of 134 to 187 ms, and a second with a point read p99 of 162 to 264 ms. `OldGenerationLimit` asks for a collection once the old generation has outgrown its slack, and a burst has ended; the moved connections are such a burst.
A router that uses over half a core now counts as being in a burst, so the limit is three times higher. Four kills then had no pause above 42 ms while the site was down. Both partitions still had one of about 100 ms, on an unknown router. The collection is postponed, and not removed.

**The first two seconds are not fixed.** The routers accept 5,000 to 8,500 connections within 0.5 to 1.5 s. The busiest router loop goes from 50% to 80 to 98% busy, its timers are 20 to 80 ms late, and young collections take up to 42 ms.
The busiest loop of the load generator is saturated for 2 s too. Node loops stay below 87%. Few reads wait for a position.

| Fault, nodes with `-Xmn24m` | Variant | p99 without a token: worst, median second, ms |
|---|---|---|
| Kill | Default | 424, 29 |
| | [New connections run in slices](alternatives/new-connection-slices.patch) | 725, 29; the host was busier |
| | Slices; routers without JIT traps, with four collector threads and 768 MiB young | 317, 20 |
| | Slices; routers and nodes without JIT traps, routers with four collector threads | 373, 21 |
| Partition | Default | 173, 17 |
| | Slices | 233, 18 |

Slices gained nothing, [as before](site-loss-at-peak.md#new-connections-in-spare-time), and are not in the product. They bound only a connection's input, and not accepting it, the replies that it causes or the collector's work.
In a partition the clients move later, and the first second still has a point read p99 of 100 to 131 ms, of which the recorded waits explain about half. The rest was not found. Untried: more router threads, and pools that open fewer connections at once.

### Both changes, alternated

`benchmarks/measure-mix 256 --read-rate 100000 --warmup 27s --duration 32s --scenario site-kill --fault-duration 12s`, with the JVM options of 502e073e. "After" is 42396b69 with the postponed collection.
**The host was noisy:** it withheld 80 to 240 CPU seconds in each run, against 1 to 42 above. The noisiest run, of 502e073e, ended without a report, and its output was not kept. No other run refused a survivor's read or gave a wrong answer.

| In run order, ms | 502e073e | After |
|---|---|---|
| Before the kill, median second: read-only transaction p99 | 61; 57 | 25; 26; 32 |
| Token read p99, likewise | 15; 32 | 21; 22; 22 |
| Write p50, likewise | 96; 97 | 97; 97; 100 |
| Site down: p99 without a token, worst second | 946; 561 | 326; 721; 569 |
| The same, median second | 56; 45 | 23; 30; 61 |
| Every shard writes after | 1,530; 1,340 | 1,290; 1,380; 1,350 |

Only the transactions' gain exceeds the noise. **The goal of 25 ms in every second of a site loss is still missed.**
