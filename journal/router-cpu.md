# The router's CPU per read

**Problem.** The goal leaves 50 µs per read for all servers, and routers alone take that much. **The goal is missed, and this work did not change that.**

## Profile

async-profiler on one router loop of a busy Xeon virtual machine, 12,000 to 16,000 reads/s of the mix. The kernel takes 30 to 39%: 18 to 21% for sends to clients, which on loopback
run the receiver's TCP stack, 6 to 7% for receives, and 3 to 5% for sends to nodes. Java is flat: Netty has 15%, the session layer 8%, node calls 7%, the MySQL protocol 5% and the cache 4%.
Over 95% of Java's samples are in optimized code. `ReadService` is only 12% of a node's loop.

The same loop took 32 to 39 µs of user time per read at 5,000 reads/s and about 22 at 16,000, in different runs. We infer that much of the cost is for each pass, which starts with cold caches.

## Measurements

`benchmarks/compare-routers` gives each site's router another variant, so all run at once. A quiet 32-core AMD EPYC virtual machine, 256 shards on nine nodes, 180,000 reads/s, one window of 12 s per row.
Cells are µs of the router's loops per offered read. No answer was wrong. **In the first three rows the client pools were exhausted, and latency was seconds.** Site a looks 1 to 2 µs cheaper by itself.

| Site a | Site b | Site c |
|---|---|---|
| Before: 52.6 | Changes 1 to 5: 53.0 | With huge pages too: 53.8 |
| With huge pages: 50.2 | Before: 54.8 | Changes 1 to 5: 56.0 |
| 3 threads, which may have served less than their share: 43.6 | 6 threads: 58.2 | 4 threads: 56.2 |
| No cache: 43.8, nodes 36.8 | Cache, about half hits: 47.8, nodes 36.8 | Pacing at 2 ms: 44.5 |

About half of each figure is kernel time. Offered 250,000 reads/s, that build served 203,000 on 18.6 cores.

| | Change | Its own gain |
|---|---|---|
| 1 | Reuse the most recent client buffers (`BufferStack`) | 1 to 5 together cut the loop's allocation by 37%, to 2.5 KB per read. **They show no gain in CPU above** |
| 2 | Cache keys without hashing the program; one copy of a result | Its lookups went from 15% of the allocation to about 8% of the same total |
| 3 | A link's first pending call in fields; channels in an open-addressed map | Not measured alone |
| 4 | Lists of up to 512 keys, at most two per shard, as point reads | Hits went from 65% to 90% and 73% in two local runs at different rates |
| 5 | Encoded tokens and lock calls are cached | 2% of the samples before |
| 6 | Read all ready sockets, then run their commands (`ClientBatch`) | 53.0 to 51.0 µs, in one run on the busy machine |
| 7 | Huge pages | 51.0 to 45.8 in that run; from −2% to 10% in the table. An overloaded repeat showed no gain for 6 or 7 |
| 8 | Keep pacing while commands queue | Not measured. See below |
| 9 | Another thread's task runs during a router's pause; tasks yield to I/O after 100 ms, not 1 s | Not timed. A node's pause still delays such tasks, since waking for each sync would undo its batches |

**Exhausted pools.** They have no think time, so the routers took them for a closed loop, and they and the nodes stopped pacing. That probably explains 50 to 56 µs in the first rows against 48 in the last,
and may be why a start's backlog did not drain. A quarter of a command's latency now counts as think time.

## Decisions

- **The cache stays, for now.** In the mix it does not pay: a hit waits for a second host, so it takes the same two passes as a miss. Without it the router was 8% cheaper above, and the nodes no dearer.
  On the busy machine, with 72% hits, router and nodes together were equal (123.0 against 122.7 µs). Read-only traffic and data larger than memory were not measured without it, and must be before it is removed.
- **The second-host rule is unchanged.** A clock reply from an unpaced thread could finish a hit in one pass. We estimate that its wake-ups would cost half of the rule's 9%. Not built.
- **Netty stays.** A prototype's own io_uring loop saved 1 to 4 µs per read, under a tenth of ours, and would need its own TLS and back pressure. Netty's io_uring [corrupted the heap](read-path.md).
- **Transactions are still paced.** At this load every loop always has some open, so exempting them would end pacing, which costs about 15% more CPU. Reasoned, not run.
- **The slow transactions** wait mostly for rows in doubt: in two instrumented runs, reads on nodes resumed from such waits at least three times as often as from waits for a closed position.
  The lookup of the other PREPARE itself waits until that shard has applied the whole cut.
