# Nodes that host many replicas

## Problem

The same traffic gave 11,000 reads per CPU second on 2 shards and 2,750 on 32, because each replica was a process.

## Addressing

| Option | Verdict |
|---|---|
| A shard number in each frame | Every handler must then track, per connection, which shard's calls and transactions to end in a failover |
| **Channels of one connection per pair of processes and service** | Chosen. A channel is a `Connection`, so consensus, snapshots, recovery and the router's links did not change. Closing one ends one shard's work |

A replica whose id is its node's id keeps the paths of format 1, so engines need no migration.

TiKV's raft-engine is the model for the [log](shared-log.md). Redpanda sends one heartbeat request per node, and CockroachDB moves liveness
to the store. Here heartbeats stay per shard, aligned so that they share frames; only [closed positions](closed-position-batches.md) are batched.

## Measurements

The mix at 100,000 reads/s on 32 cores, shared with the load generator. CPU is that of all routers and nodes.

Three alternating runs, with a warmup of 35 s and 10 s measured. Nodes of fe2d7e2 used Shenandoah.

| Commit, shards | Reads per CPU second | Point read p99, ms | Read-only transaction p99, ms | Staleness p99, ms | Memory, GiB |
|---|---|---|---|---|---|
| 711bf83, 4 | 10,094; 12,760; 12,467 | 8.0; 6.1; 5.8 | 23; 18; 18 | 156; 139; 141 | 6.1 |
| fe2d7e2, 4 | 11,867; 12,510; 11,931 | 6.9; 6.5; 6.6 | 26; 22; 22 | 91; 94; 92 | 8.9 |
| fe2d7e2, 256 | 8,424; 8,398; 8,767 | 553; 36; 29 | 1,425; 170; 512 | 119; 102; 106 | 11.5 to 12.0 |

Three alternating runs of 2a7459c, with G1, a warmup of 40 s and 15 s measured. In the second and third pairs the host withheld
600 to 1,000 CPU seconds per run, against 15 to 21 in the first, and most reads timed out at both sizes.

| Shards | Reads per CPU second | Point read p99 of the first run | Memory, GiB | Start, s | Idle cores, 8 to 24 s after it |
|---|---|---|---|---|---|
| 4 | 11,812; 8,265; 1,987 | 8.3 ms | 4.9 to 5.5 | 2 to 5 | |
| 256 | 10,263; 5,939; 3,768 | 11.4 ms | 6.4 to 6.5 | 5 to 13 | 0.92; 1.45; 1.39 |

So 256 shards cost 1.15 times the CPU of 4 in one run with G1, and 1.37 to 1.49 times with Shenandoah. The goals are 1.25 and a p99 of 10 ms,
and neither is established. 32 and 1,024 shards were not timed.

What 256 shards add, from profiles at 35,000 reads/s: consensus polls (11% of a node, against 4%), maintenance and small evictions (5%), and closed
positions (5%). The router's cache answers 49% of shard reads instead of 66%, since it pulls changes per shard. With the cache off, 256 shards
cost 6% more CPU in one run on another machine, which establishes nothing. A stream of changes per node is the next step to try.

## Faults

One run each on 256 shards, at only 12,000 reads/s on 8 cores, before the per-replica rebuild. No answer was wrong.

| Scenario | Every shard saved a write after | Reads refused or failed |
|---|---|---|
| `node-kill`, `node-pause`, `node-old-disk`, `node-wipe` | 1.27 to 1.33 s | 0 |
| `site-kill` | 1.83 s | 0 in the surviving sites, whose p99 was 1.2 s in the worst second |
| `replica-lag` | | 0, and the other shards' p99 did not rise |
| `shard-update` | | 0, but the other shards' p99 rose from 25 to 52 ms |

## The one failed seed

Seed 79645 of 100,000 fails the liveness check. A SERIALIZABLE statement waits its full 50 s for a shared lock, while transactions on a few hot rows
commit or deadlock slowly around it. It gets its answer, but the queue has not drained after 30 s. Deadlock detection set its pace; see `bugs/C1-lock-queue-does-not-drain.md`.

## With shared pools, ZGC and polling per node

The mix at 100,000 reads/s on 32 cores, 32 s of warmup and 10 s measured, with one generator for both commits. Runs alternated.

| Commit, shards | Reads per CPU second | Point read p99, ms | Staleness p99, ms |
|---|---|---|---|
| 711bf83, 4 | 6,845; 6,744; 6,533 | 19; 19; 16 | 127; 125; 121 |
| 0f5312c, 4 | 12,572; 13,486; 13,836 | 6.0; 5.0; 4.9 | 69; 66; 61 |
| 0f5312c, 256 | 10,845; 11,020; 11,084 | 17; 19; 24 | 90; 101; 92 |
| 0f5312c, 32 | 12,254 | 28 | 91 |
| 0f5312c, 1,024 | 6,612 | 3,768 | 305 |
| Another machine: f052f80, 4 | 14,215 | 5.0 | 65 |
| f052f80, 32 | 11,954 | 5.9 | 71 |
| f052f80, 256 | 10,467; 11,682; 11,565 | 6.3; 6.0; 6.0 | 71; 61; 72 |
| f052f80, 1,024 | 8,712 | 22 | 108 |

711bf83 gave about 12,500 with a pool per class. With shared pools it probably never [paces](loop-pacing.md#pools-that-reuse-their-latest-connection), so most of the factor of two is that fix; I did not profile it.
256 shards cost 1.22 and 1.23 times the CPU of 4 by the medians, and 1.36 in the worst run.

Two changes lie between the commits. Routers ran one full collection of about 100 ms when their old generation first passed 96 MiB, which I inferred from the p99.9 and did not see in a log; they now wait until its initial size is used.
The cache's polling period had a limit of 20 ms, which saturated the nodes at 1,024 shards. Polling per node raised the hits at 256 shards from 43% to 56%, and its gain in CPU is within the noise (11,288 in one run before it).

Each fault ran once at that load, on 256 shards. After `node-kill`, `node-pause`, `node-old-disk` and `node-wipe` every shard saved a write within 1.3 to 1.5 s, and read p99 was 0.9 to 1.0 s in the worst second.
After `site-kill` that took 1.5 s, with a p99 of 1.0 s, and 0.8% of the reads took over 250 ms. A lagging replica was avoided after 0.4 s. No read was refused in a surviving site. `shard-update` ran on a5d7fb6, where the other shards' p99 was 12 ms against a limit of 46 from a noisy baseline, so a rise of 2 ms would not have shown.

One run each on 4737ef4, 256 shards:

| Run | Result |
|---|---|
| `commit_wait`, 100,000 reads/s | 12,233 reads per CPU second, 71% hits, write p50 171 ms, point read p99 42 ms |
| 6 to 12 nodes and back, 80,000 reads/s | 55 and 60 s, no failed request or wrong answer. Point read p99 was 80 ms in the 60 s that cover the growth, far above twice the normal |
| The order page at 5,000 per second | p99 344 ms in the first 20 s, and 4.9 ms in the next 10 |
| TPC-H at scale factor 1, 16 shards | MySQL's time over ours for queries 1 to 7: 1.82, 0.44, 0.22, 0.70, 0.30, 1.08, 0.54. The run then hit my time limit |
| `named_cuts.py`, `measure-spill` | Both hit my time limits before they printed a result |
