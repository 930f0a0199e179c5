# Merging the features of dbb284c2 into release b02c3719

## Problem

Commit dbb284c2 adds 52,000 lines to release 8202c94: joins, global indexes, named cuts, membership changes and the handling of slow hosts. CI had refused it for one
unsteady test, `ColdDataIT`. Meanwhile b02c3719 fixed 264 bugs of the same base. A three-way merge has conflicts in 246 files, and some files that merge cleanly are wrong:
both sides gave the stored tag `'C'` and the index flag `1 << 2` a meaning, and the new code paths lack the later fixes.

## Options

| Option | Finding |
|---|---|
| Land the features one by one | Compiled alone on 8202c94, the slices gave 6 errors (queries), 26 (export), 42 (membership) and 62 (the nodes' read path). Only the load generator stands alone. Each slice would need its own full CI run |
| Replay the fixes on dbb284c2 | Not tried. The conflicts are the same, and a fix that is forgotten leaves no marker |
| Queries first, the cluster later | Kept as the fallback if the simulator's seeds did not pass. They passed, so it was not needed |
| **One three-way merge, by area** | Chosen. No file was taken whole from one side, and where both sides had solved a problem the merge started from the release |

The merge commit holds the conflict markers, so that the areas could be resolved in parallel. The commits between it and 2317558b may not compile; skip them when bisecting.

Each area has its decisions and its audit against the earlier bugs: [replication](merge-replication.md), [nodes](merge-node.md), [the planner](merge-planner.md),
[SQL execution](merge-sql-execution.md), [sessions and exports](merge-sessions.md), [the router](merge-router.md), [the server](merge-server.md) and [the tests](merge-tests.md).
The audits read the files of some bugs in full, and others only by their titles.

## Designs that lost

| Design | Why | Kept in `alternatives/` |
|---|---|---|
| Deadlock probes at each new wait | They are unbounded (F40, F68, F133) | `refused-features-and-speed.patch` |
| Withdrawn votes | Sealed votes are the same design with later fixes (N5, F137, F161) | The same |
| A lease on accounts | It repeats F100 | The same |
| InnoDB's size limits | They refuse tables that earlier releases stored (F37) | The same |
| Reads that miss their router's write while a shard has no primary | A wrong answer (W3) | The same |
| Acknowledgements from followers | Made correct for N23, they delay reads of keys that were not written | `follower-acknowledgements.patch` |
| ZGC for nodes, and larger router heaps | Not lost, but deferred: the memory budgets were tested under G1 | `zgc-nodes.patch` |

## What the merge gains

`IDLE_SECONDS=4 benchmarks/measure-mix 256 --read-rate 100000 --warmup 40s --duration 15s`, on an otherwise idle 32-core AMD EPYC virtual machine. The runs alternated, and both
used the merged generator, with shared pools. No answer was wrong, and no request was refused or failed.

| Commit | Reads per CPU second | Point read p50, ms | Point read p99 | Read-only transaction p99 | Staleness p99 | Idle cores |
|---|---|---|---|---|---|---|
| b02c3719 | 7,423; 7,313; 7,539 | 1.0; 0.5; 0.5 | 20.6; 12.4; 11.7 | 80; 50; 51 | 94; 82; 77 | 1.5; 1.6; 1.5 |
| 22496823, merged | 10,553; 10,406; 10,440 | 1.2; 1.3; 1.3 | 9.0; 9.2; 9.8 | 50; 50; 52 | 79; 78; 82 | 2.3; 2.0; 2.0 |

That is 1.41 times the reads per CPU second. The host withheld CPU in b02c3719's first run. The higher median suggests that the merged routers
[pace shared pools](loop-pacing.md#pools-that-reuse-their-latest-connection) and the release does not; this was not profiled. Idle cost, taken 4 to 6 s after the start, is a third higher, for a reason
that was not traced. dbb284c2 had a point read p99 of 6 ms, on another machine and with ZGC.

### With the later fixes

The same command on a new machine of that kind, with the generator of 5fde5e6a. The runs are in their order, and latencies are p50 / p99 / p99.9 in ms.
No answer was wrong, and no request was refused or failed.

| Commit | Reads per CPU second | Point read | Read-only transaction | Token read | Single-shard write | Cross-shard write | Staleness p99 | Idle cores | Wait for the host's CPUs, s |
|---|---|---|---|---|---|---|---|---|---|
| b02c3719 | 7,348 | 0.67 / 16.9 / 37 | 6.6 / 68 / 118 | 1.0 / 22.4 / 46 | 86 / 120 / 157 | 188 / 297 / 420 | 87 | 1.53 | 144 |
| 5fde5e6a | 9,791 | 2.86 / 10.9 / 23 | 12.9 / 52 / 88 | 2.9 / 11.9 / 21 | 91 / 106 / 119 | 194 / 313 / 391 | 78 | 2.17 | 49 |
| b02c3719 | 7,508 | 0.48 / 12.2 / 27 | 4.3 / 52 / 88 | 0.6 / 13.6 / 29 | 84 / 105 / 142 | 180 / 301 / 383 | 84 | 1.37 | 5 |
| 5fde5e6a | 9,792 | 2.85 / 10.6 / 23 | 12.9 / 52 / 90 | 2.9 / 11.7 / 26 | 90 / 105 / 124 | 189 / 319 / 397 | 81 | 2.16 | 9 |
| b02c3719 | 7,580 | 0.50 / 12.2 / 24 | 4.4 / 50 / 84 | 0.7 / 13.1 / 25 | 84 / 103 / 121 | 182 / 305 / 401 | 85 | 1.45 | 39 |
| 5fde5e6a | 9,640 | 2.88 / 10.9 / 23 | 13.1 / 54 / 89 | 2.9 / 12.1 / 25 | 91 / 105 / 121 | 191 / 309 / 403 | 82 | 2.20 | 72 |

The gain is 1.30 by the medians, down from 1.41. **5fde5e6a is slower than 22496823**: 6% fewer reads per CPU second, a point read p50 of 2.9 ms against 1.3, and a p99 above the goal of 10 ms.
Those two commits did not alternate on one machine, but the release gave nearly the same figures on both machines, so a commit between them is the likely cause. It was not bisected or profiled.

Each run of 5fde5e6a was followed by a site loss on a new cluster, which its wait for the host's CPUs includes. The release did not run it.
`IDLE_SECONDS=2 benchmarks/measure-mix 256 --read-rate 100000 --warmup 30s --duration 40s --scenario site-kill --fault-duration 12s`:

| Measure | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Every shard saved a write after, s | 1.72 | 1.75 | 1.82 |
| The lost site's clients moved after, s | 0.24 | 0.17 | 0.23 |
| Oldest sampled transaction in doubt, ms | 1,209 | 1,426 | 1,469 |
| Replica lag from 10 s after the loss, ms | 110 | 100 | 103 |
| Reads refused or failed in the surviving sites | 0 | 0 | 0 |
| Their slowest read, ms | 1,712 | 1,581 | 1,778 |
| Their reads over 250 ms | 8.7% | 4.9% | 8.1% |
| Their p99 without a token, worst / median second, ms | 1,229 / 62 | 1,180 / 51 | 1,262 / 58 |
| The same in the 18 s after the fault | 97 / 62 | 90 / 50 | 124 / 57 |
| Wrong answers | 0 | 0 | 0 |

Both p99 criteria (25 ms) were missed in every second of every run; the other eight passed. The [development build with ZGC](shared-nodes.md#with-shared-pools-zgc-and-polling-per-node)
had 0.8% of its reads over 250 ms, in one run on another machine. The difference was not traced.
