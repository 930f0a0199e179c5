# Pacing event loops, and the rest of the marketplace mix's CPU

## Problem

The mix gave 8,900 reads per CPU second against a goal of 25,000, and `read-path.md` blamed wake-ups. At 120,000 reads/s on 32
cores, the routers' loops used 7.2 cores in 26,000 wake-ups a second, and the nodes' 4.6 in 38,000.

Fresh clusters differ by 5 to 20% with the host's load, so most options were switched inside one running cluster, 7 s each, and
JVM options were compared between the three routers of one run. Figures are cores of the event loop threads, from single windows.

## Each change by itself

| Change | Routers | Nodes | Kept |
|---|---|---|---|
| Poll every 0.5 ms, routers only | 7.15 to 6.78 | 4.57 to 4.32 | |
| Poll every 1 ms, routers and nodes | 7.15 to 6.21; 7.43 to 6.02 in another run | 4.57 to 3.53; 4.13 to 3.24 | Yes |
| Routers at 2 ms instead of 1 (160,000 reads/s) | 6.69 to 6.30 | 3.54 to 3.24 | No: point read p50 1.5 to 2.4 ms |
| Nodes at 2 ms instead of 1 (160,000 reads/s) | 6.69 to 6.64 | 3.54 to 2.89 | No: the same |
| Write a pass's responses back to back | 6.02 to 5.60 | | Yes. sysbench: 26,300 to 26,600 reads per CPU second became 32,600 to 33,300 |
| The same in batches of 8 or 128, not 32 | | | No clear difference |
| `IN` lists of up to 32 keys as point reads | 7.39 to 7.43 | 4.72 to 4.13 | Yes. The hit rate went from about 60% to about 75%, now counted per key |
| Stay on one replica until 50 requests are pending | 5.60 to 5.52 | 3.13 to 2.93 | No: a stalled replica would hold 50 reads. The threshold is 1 |
| Refresh the cache's changes 20 ms before the cut passes them | Within the noise | | No |
| 2 router threads instead of 4, both paced | 5.79 to 4.64 | 3.09 to 2.86 | No, see below |
| Huge pages on routers | 2 to 5% of user time | | No |
| Netty's pooled allocator | Up to 7% more user time | | No |
| The JIT's default options on a large router | 14% less | | Yes, above 8 cores (`jit-compilation.md`) |

Two small changes have only a profile as evidence. `SELECT @@position_token` was planned every time, which was 5.6% of a router's
samples. A node dropped a cached row when its new version reached RocksDB; with the key lists, fixing that took RocksDB's reads
from 11% to 6% of a node's samples.

## When to pace

Pausing whenever a loop is busy would limit 16 closed-loop clients to 16,000 requests a second; they get 130,000. Events per pass
cannot tell them from an open loop, since both fill a pass. The time from a response to the same connection's next command
can, so a router paces only if its mean is four intervals or more. A node cannot see that, and follows a marker that paced routers add to their
batches. The marker is not passed on, so paced nodes cannot keep each other paced. Below three commands per interval a pause
would mostly add a wake-up.

One sysbench client got 7,000 to 7,700 reads/s before these changes and 7,900 to 8,500 after; 16 got 127,000 to 136,000 and
132,000 to 143,000. A third run of the new build gave 3,500 and 29,000, while the host withheld almost half of its CPU time.

The cost is median latency: a read-only transaction of six round trips went from 2.3 to 6.3 ms, and a commit from 85.0 to 88.6.
`pacing_interval_us` can turn it off. The simulator has no event loop of this kind; unit tests cover the policy, and the benchmark
checks every answer while it is active.

## Wrong guesses

**Wake-ups of our own loops were a fifth of the cost, not most of it.** With two threads per router, 95% busy and nearly never
asleep, a read still cost the router 47 µs, two thirds of it in the kernel: a `sendto` on loopback runs the receiver's TCP stack
and wakes its thread. That was 17% of the router's samples, and is why writing responses back to back helps.

**Packing connections onto fewer threads** would gain at most the 15% of the two-thread row, at that load only. Its point read p99
was 18 ms, and at 180,000 reads/s four threads reach the same 39 µs per read. Moving live sessions between loops was not built.

**A smaller young generation on nodes did not improve p99.** Every write leaves about 1 KiB that lives for 7 to 20 s, so the pause
follows the generation's size: 19 ms at 48 MiB, 6.5 at 12, 3.7 at 5, and 55 at 96. The total stayed near 1% of the time, and the
point read p99 at 180,000 reads/s was 16 to 30 ms with 10 MiB against 14 to 21 with the default. More slack before a node's full
collection saved 0.02 cores for 90 MiB a node, and was dropped too. On routers a larger initial heap and slack stayed: they had
three full collections of 66 ms in 30 s, and none in four later runs.

## What is left

[first-release-performance.md](first-release-performance.md#roofline) has the profile. It is flat in Java. The routers' kernel time is at least 23 µs of the goal's 40, and only
fewer system calls per client request would lower it, which is what io_uring did. Cheaper fsync hand-offs were not tried: the log
threads are 4% of the total.

## Checking it under faults

Pacing lives below the simulator's event loop, and `verify` sends too few commands to switch it on. So a build of c09dbae whose loops always pace ran
`verify` for 3 minutes with seed 3001 and all kinds of fault. It passed, with 94 to 100% of each kind of operation served.

## Pools that reuse their latest connection

With shared pools in `bench`, a profile showed no pause in the routers at all, and 13.5% of their time in `epoll_wait`. I found it only because a pacing interval of 2 ms changed nothing.
Such a pool, like HikariCP, sends most commands on a connection that has just answered, so its mean think time is that of a closed loop.

| Option | Verdict |
|---|---|
| Count idle connections | A closed-loop job beside an idle pool would be slowed several times |
| Try pacing on each loop, and watch its rate | The pool moves its load to the unpaced loops, so every trial would fail. Reasoned, not run |
| **Try it on all loops together, and keep it while the command rate holds** | Chosen. At least 1% of the commands must come from idle connections, which spares a pure closed loop the trials |

On three slow 8-core machines at 33,000 reads/s each, the routers' loops went from 2.01, 2.08 and 1.97 cores to 1.90, 2.07 and 1.72 (one run each). A pool that spans routers can still make a trial fail, which costs only the gain.
