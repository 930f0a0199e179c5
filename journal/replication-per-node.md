# Replicating per node

## Problem

A write cost the nodes about 460 µs, in 14 consensus polls and 9 messages, and six node loops saturated near 180,000 reads/s.
Each replica had its own timer and its own task for each poll, and each idle shard exchanged 80 messages a second.

The profile is flat. Shares of two nodes' samples at 25,000 reads/s on 256 shards, without the compiler:

| Part | Share |
|---|---|
| Consensus polls, and messages from peers | 12% and 5% |
| Batches of closed positions | 6% |
| Socket calls | 11% |
| Log writes and syncs | 9% |
| Reads, with their disk threads | 11% |
| Maintenance with eviction; applying; statements on primaries | 6%; 3%; 4% |
| Collector and card refinement | 5% |

## Changes

1. **Rounds.** `PollScheduler` keeps all deadlines in one array under one timer. Above 5,000 polls a second, rounds are 2 ms apart, and a log that six replicas
   write at once syncs every 4 ms. Followers outside the quorum wait up to 12 ms for the near quorum instead of 2, so that one message brings both an entry and its commit.
   Maintenance no longer polls, and a poll searches no tree.
2. **Idle shards.** One batch per peer node closes their positions every 100 ms. Their own heartbeats follow every 250 ms, and all nodes align these timers to the position clock.
   An idle primary's lease has 150 ms less margin.
3. **G1** promotes survivors at once, and has no refinement threads.

Cores of six nodes' loops and log threads with 256 shards. These are single runs on six pinned cores of a busy machine, where the unchanged routers varied by 17%.
The parts of the first change were not measured apart.

| Build | Idle | At 25,000 reads/s | The routers' loops in that run |
|---|---|---|---|
| 0620871b | 0.79 | 2.25 | 1.58 |
| Rounds | 0.64 | 2.12 | 1.85 |
| Rounds and idle shards | 0.38 | 2.09 | 1.73 |

The loaded gain is within that noise. The whole idle cluster fell from 1.02 to 0.58 cores, not counting 0.3 for the compilers, 20 s after the start. Routers use 0.17 of it, mostly for reports.

## Layouts and collectors

Single runs of 12 s with the first two changes, on a quiet 32-core AMD EPYC that also ran the generator, which used 7 cores. They precede held replies and the fix that keeps pacing on in overload.
Routers had six threads, and nodes the JVM's default inlining, except in the first row. "Tuned" is the third change.

| Nodes | Reads/s offered | Collector | Node loops, cores | Collector, cores | Reads per CPU second | Point read p50, p99 |
|---|---|---|---|---|---|---|
| 12 | 200,000 | G1, less inlining, four router threads | 6.18 | 1.07 | Overloaded | 7.7 s, 8.7 s |
| 12 | 200,000 | G1 | 6.19 | 0.79 | Overloaded | 5.5 s, 7.3 s |
| 12 | 200,000 | G1, tuned | 6.34 | 0.37 | Overloaded | 7.8 s, 9.4 s |
| 12 | 200,000 | ZGC | 6.87 | 0.10 | Overloaded | 7.9 s, 9.4 s |
| 12 | 200,000 | Generational Shenandoah | 6.47 | 0.89 | Overloaded | 7.7 s, 9.2 s |
| **6** | **200,000** | **G1, tuned** | **4.68** | **0.30** | **12,501** | **3.7 ms, 26 ms** |
| 12 | 250,000 | G1, tuned | 6.22 | 0.58 | Overloaded | 7.7 s, 9.0 s |
| 6 | 250,000 | ZGC | 5.61 | 0.78 | Overloaded | 5.7 s, 7.1 s |

- I expected twelve nodes to hold more than six. They held less, although no loop was over 66% busy with six router threads. So the default stays at six nodes.
- Default inlining showed no gain, and kept the compilers busier.
- ZGC, with a touched heap of 1,280 MiB as in [the patch](alternatives/zgc-nodes.patch), made the loops 8% dearer than the tuned G1. Its effect on p99 is unknown, because its runs were overloaded.
- In the run that held, routers used 10.3 cores and nodes 6.0. Write p50 was 97 ms.

## Checks

- **Rounds under faults.** The threshold is an option, and a third of the simulator's seeds set it to zero.
- **Leases.** An idle primary needs an acknowledgement within 470 ms of a heartbeat: 720 less 250. `IdleLeaseScenarioTest` finds no lapse at a round trip of 450 ms, nor at 300 ms with syncs of up to 400 ms.
- **`PrimaryIsComplete` was wrong**, and failed seed 70 of `RandomFaultsTest` with reverts on 06870279. In its trace, `b-1` wins term 13 at 53.99 s, with 4,315 entries of which 4,312 are committed, and stalls in its deferral.
  Entry 4,316 of term 12 is first committed at 56.30 s, by term 14. `b-1` resumes 20 ms later, and commits nothing. The check used the term that created the entry, where Raft's rule is about the term that committed it.
  It now bounds that term by the term of the first replica that applies the entry. It also runs on a winner's first append, since a winner may never end its deferral.

## Not done

A write still takes about ten messages, and replicas are still object graphs. Delaying the acknowledgements of followers outside the quorum would save two messages,
but those followers are what hides a pause of the prompt one. A version leaves about ten objects for 7 s on each replica. Batches and reports still have an item per shard.
