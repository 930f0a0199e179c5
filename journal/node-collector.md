# The collector of a node with many replicas

## Problem

A node's flags were chosen for 1,280 small processes: the serial collector, and explicit full collections by `OldGenerationLimit`.
Recent versions live for 7 s, so nearly all of them survive a young collection. With 213 replicas, a pause stops 213 shards.

## Measurements

256 shards on six nodes, `bench --read-rate 50000`, JDK 25, one run each with `-Xlog:gc,safepoint`. The machine has 32 cores and
its load average was 65 to 150 from other work, so **all times are inflated and no run sustained the rate**: the clients completed
between 5,000 and 42,000 reads/s in time. The runs show kinds of pauses, and do not rank the collectors' CPU.

Pauses are the time at the collector's safepoints over the whole run, on all nodes. The other columns are from 12 s under load.

| Collector | Pauses | p50, p90, max, ms | Time in any safepoint, with the wait to reach it | Collector's cores, six nodes | MiB per node |
|---|---|---|---|---|---|
| Serial, as with one replica | 267 | 27, 81, 335 | 6.4% | 0.15 | 415 to 436 |
| G1, 5 ms goal, 4 threads | 245 | 62, 141, 209 | 3.3% | 0.16 | 566 to 631 |
| ZGC, 1 GiB soft limit | 168 | 0.04, 0.09, 0.16 | 0.11% | 0.16 | 1,095 to 1,152 |
| Shenandoah, generational, 1 GiB | 144 | 0.10, 0.63, 18 | 0.09% | 0.31 | 829 to 869 |
| Shenandoah, a cycle at least every 10 s | 216 | 0.09, 0.79, 26 | 0.31% | 0.20 | 719 to 767 |

I expected G1 to meet its goal with a small eden. It shrank eden to about 45 MiB and still used about 70 ms of CPU for each pause,
counting its concurrent threads, so an idle machine would not bring it to a few milliseconds. Shenandoah's longest pauses are
probably its workers waiting for a core; that was not checked on an idle machine.

## Decision

Shenandoah without generations, for any node with more than one replica.

- ZGC has the shortest pauses. But it cannot use the startup cache, which is built with compressed pointers: `cellgate --version` loaded
  no class from it, against 7,467 with Shenandoah. It also took the most memory. It is the fallback on builds without Shenandoah.
- Generations gain little while the live heap is mostly young versions and large cache arrays, and that mode is new in JDK 25.
- The heap limit is 2 GiB, because the memory budgets follow it. A cycle starts when half of it is used, or after 30 s.
  With the 10 s interval of the table, six nodes of 853 replicas spent 0.18 cores on cycles with no client.

With the final flags, at load averages of 100 to 175 and 5,000 reads/s, in one run each:

| Shards | `cluster up` | All nine processes, idle | Under load | Collector's cores in the first idle 30 s |
|---|---|---|---|---|
| 256 | 26 s, and 10 to 14 s at a load average of 65 to 150 | 3.4 GiB | 6.1 GiB | 0.13 |
| 1,024 | 32 s | 7.3 GiB | 11.5 GiB, while loading | 0.17 |

An earlier cluster of 1,024 shards lost half of its primaries at a load average of 240, where each event loop got a fifth of a core.

Not measured: what the barriers cost the event loop.

The flags depend on the replica count, which only the topology file knows. The cluster launcher passes it in
`CELLGATE_REPLICA_COUNT`. For a node that is started directly, `bin/cellgate` asks a short-lived JVM first.

`OldGenerationLimit` stays. Routers and nodes with one replica still use collectors that fill their old generation before they collect
it, and it does nothing under the concurrent ones.

## The decision was reversed

The pauses above were measured on an overloaded machine, and were the wrong guide. With the mix at 100,000 reads/s on 256 shards and a
quiet machine, one run each, G1 and then Shenandoah:

| Collector | Reads per CPU second | Point read p99 | Memory | Other |
|---|---|---|---|---|
| G1 with a pause goal of 5 ms | 7,760 | 30 ms | 6.4 GiB | |
| Shenandoah | 7,299 | 926 ms | 11.9 GiB | 91 transactions failed as a primary moved, with no fault |

[Other runs](shared-nodes.md#measurements) agree, so nodes use G1. Why Shenandoah stalls was not examined. Its flags were
`-XX:+UseShenandoahGC -Xms256m -XX:ConcGCThreads=2 -XX:ShenandoahGuaranteedGCInterval=30000 -XX:ShenandoahMinFreeThreshold=50`.

## And again: ZGC

The options of this section are not in use. They were measured before the memory budgets existed, which were tested under G1, and wait in
[alternatives/zgc-nodes.patch](alternatives/zgc-nodes.patch) for a measurement of their own.

Collector logs under the mix showed what the p99 was made of. 256 shards, 100,000 reads/s, slow 8-core machines with two nodes each, so that two variants ran side by side. One run each.

| Node's collector | Mean and longest pause, ms | Pauses in about 30 s | Loop, collector and refinement, cores |
|---|---|---|---|
| G1, 5 ms goal | 16 to 27; 60 | 12 to 29 | 0.86 to 1.00 |
| G1, promoting at once, 48 MiB young | 9; 15 | 25 | 0.92 |
| The same with 128 MiB | 16; 27 | 12 | 0.93 |
| Parallel, 48 MiB | 23; 43 | 30 | 0.89 |
| Serial, 24 MiB | 19; 35 | 59 | 0.81, on a faster machine |
| **ZGC** | None that the log lists | | 0.94, beside the G1 of 0.93 |

A write left about 17 objects that lived for 7 to 20 s. [Arrays](node-cpu.md) replaced five of them, and G1's mean pause was then still 11 to 13 ms. So nodes use ZGC, which costs the startup cache
(`cluster up` with 256 shards takes 7 to 12 s, not 5) and huge pages. A second cache built for ZGC did not shorten a start. Touching 1 GiB per node at the start gained nothing.

Routers keep the parallel collector: with ZGC their loops used 5.9 cores against 4.6, in noisy runs. I expected a larger young generation to make their pauses rarer, and it made them longer too: 6 ms at 96 MiB, 13 at 256 and 20 at 512,
with 1 MiB of survivors. With the heap touched at the start and a fixed layout they are 5 to 6 ms at 256 MiB. The two flags were not tried apart.
