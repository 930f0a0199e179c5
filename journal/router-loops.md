# A router's loops follow its load

**Problem.** A router had a fixed number of event loops: one per core when deployed, and up to four in a local cluster. A loop that serves anyone runs a pass every millisecond, with cold caches, and sends a packet to each node.
One loop at 5,000, 10,000 and 20,000 reads/s was 36%, 50% and 92% busy, so about a fifth of a core is fixed. An experiment with unchanged code saved 24% with one loop instead of two (83 to 63 µs per read).
The same number was also too small: at 240,000 reads/s on 32 cores, the twelve loops of a local cluster were saturated while cores were idle.
[loop-pacing.md](loop-pacing.md) had judged this to be worth at most 15%, and did not build it.

## Design

A router still creates one loop per core, but serves its clients on the first few. `LoopBalancer` samples each loop's busy time every 100 ms. That is wall time outside waits for I/O, so it includes waits for a core.

| Condition | Action |
|---|---|
| The mean of the active loops is above 85% for 200 ms | Add loops for a mean of 70%. A saturated loop shows only a lower bound, so this repeats every 300 ms |
| For 2 s, fewer loops would have stayed below 78%, if each removed one saves 15% of fixed cost | Remove them. If that is reverted within 2 s, the next removal waits for 30 s |
| One loop is above 75%, and another 20 points less busy | Even them out |

Pools keep their connections, so choosing a loop at `accept` is not enough, and sessions move. A plan gives each loop the share of its sessions for each target. A session draws its target when it first ends a command under that plan.
So nothing iterates over sessions, an idle one costs nothing, and the busiest ones are divided first. That matters for pools that reuse their most recent connection.

A session moves only between commands, and only if nothing of it refers to its loop: no open transaction, named cut, named lock or renewal, table lock, cursor, unconfirmed login, or unsent output. The channel is deregistered and registered again, as for a TLS handshake.
`KILL`, the process list and the wait at `SIGTERM` visit the loops in turn, and would miss a moving session. So a visit waits for running moves, and none begins during it.

A loop without connections no longer runs the network's keepalive timer. Change polls already ran on one loop of a router, and routes on its control loop.

## Options

| Option | Verdict |
|---|---|
| Netty's `AutoScalingEventExecutorChooserFactory` | It chooses only for new channels, and suspends only a loop that has none. Not tried |
| Several logical loops on fewer threads | No session moves, but each logical loop keeps its own node connections and clock checks, which are most of the fixed cost. Reasoned |
| Mark the sessions to move when a plan is made | Needs a sort by activity, and moving thousands of idle ones stalls the loop. Reasoned |
| Thread CPU time as the measure | A loop that runs for 58% and waits for a core for 30%, as on the virtual machines of the multi-host runs, would look half empty |

## Gain

Three routers of one cluster, with different settings, at once and rotated. 32 shards, 9,000 reads/s per site, 50 reads per write, eight cores of a machine whose load average was 60 to 90. Cells are µs of router CPU per read; µs of the site's nodes; point read p50 in ms.

| Loops | First run | Second |
|---|---|---|
| Following the load, which chose one | 70; 89; 5.1 | 69; 93; 3.9 |
| Two | 84; 92; 3.6 | 80; 94; 3.5 |
| Four | 103; 96; 2.9 | 99; 100; 3.1 |

**The cost is latency.** A full loop has longer passes, above all while it waits for a core, and one slow statement delays more connections. The limits that are per loop ([limits](../docs/limits.md)) now apply once on a lightly loaded router.
`router_threads` fixes the count for those who prefer that.

## Tests

`SessionMovesTest` moves sessions after every command on two real threads, with and without TLS, beside visits of all loops. A build that moved every session after nearly every command, over three loops, also ran these integration tests: `BenchIT`, `JdbcIT`, `ConnectionIT`, `RouterLimitsIT`, `NamedCutIT`, `NamedLockIT` and `InterleavingIT`. All passed.
`LocalSizingTest` lost its thread counts with their subject.

## Closed loops

sysbench point reads on 32 shards, in turn against a router that follows its load and one with four loops; eight cores, three runs of 5 s. Cells are reads/s; reads per CPU second of the site.

| Clients | Following the load | Four loops |
|---|---|---|
| 4 | 14,800; 9,600 and 15,000; 10,600 and 17,100; 12,600 | 15,000; 5,700 and 15,400; 6,300 and 20,000; 8,100 |
| 16 | 62,200; 20,700 and 67,500; 23,000 | 65,000; 18,100 and 63,000; 17,400 and 59,300; 16,400 |

A third run with 16 clients gave 8,400, and most runs with 64 gave 32,000 on both routers. That was [a fault of pacing](reply-wait.md#a-trial-that-held-closed-loops-back), which is fixed.

## What remains

On a host without spare cores, waiting for a core counts as busy. Routers then kept two or three loops that each ran for only 15 to 35% of the time, and cost about as much as with a fixed count.
Capping a loop's utilization by its CPU time would save that, but would leave a starved router with the share of one thread. It was not tried.

More routers still cost much more at a light load, since each runs at least one loop and one control loop. One run each of the mix at 12,000 reads/s, on 32 shards and eight cores:

| Routers per site | Router µs per read | Node µs per read | Idle cores of a site's routers |
|---|---|---|---|
| 1 | 120 to 141 | 222 to 238 | 0.05 |
| 4 | 252 to 259 | 177 to 183 | 0.23 |

That is 1.2 times in all, but the two runs' machine speeds can differ, and four routers saturated the cores. An idle router's CPU is nearly all in its control loop, which wakes 200 times a second or more for reports.
In the run with one router, two sites had the latency of unpaced loops (p50 0.9 ms against 2.1), and 15% more router CPU. The cause was not traced; a failed trial of `LatencyTolerance` stops pacing for up to 30 s.
