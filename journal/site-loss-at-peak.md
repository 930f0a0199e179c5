# Site loss at peak

## The problem

With one core per site and 11,000 reads/s, a site loss refused 7,000 to 38,000 reads with 9002, writes took 4 to 6 s after a
pause or partition, and a rolling restart refused reads. We recorded each thread's CPU time per second beside the benchmark's
timeline. All numbers are single runs on virtual machines whose speed varied by a factor of two.

## Causes and fixes

| Cause | How we knew | Fix | Effect |
|---|---|---|---|
| Netty's epoll transport accepts one connection per pass of its loop. It goes on only if `accept` returned as many "bytes" as it attempted, 1, and `accept` returns the descriptor | 1,130 of the moving clients' logins timed out after 5 s, with passes of 40 ms | Up to 128 per pass | No login timed out again |
| The JIT compiler | Its threads had 35 to 40% of the core for 15 s | [Less inlining and no traps](jit-compilation.md) | The router compiles for 3 s after the loss |
| Admission control took the backlog of a failover for overload | Backlogs of 1 to 4 s drained by themselves in 5 to 15 s when nothing was refused | Reads queue while a site is down, and for a minute after it returns. Writes are shed first | No read refused |
| Calls to a silent primary waited for their connection's 2 s timeout | Simulator | The router closes that connection when it hears of the successor | Under 1.8 s in the simulator |
| A new primary ran the whole backlog of writes in one pass | The site cut stalled a second time, from 2.2 to 3.4 s after the loss | Slices of 10 ms | Writes resumed after 2.5 to 2.9 s in five runs, against 3.3 and 3.5 s in two of three comparable ones |
| A restarted copy refused reads while its code was cold, and it was its site's only replica | 948 refusals in a rolling restart, naming the copy | A node queues for up to 1 s in its first minute, its burst allowance is 2 s instead of 0.5, and the retry may go to another site | 0 at 11,000 reads/s |
| A starting JVM takes a third of its site's core, and the router then shed load | 50,898 reads refused in a rolling restart at 16,000 reads/s, from backlogs of 3 s | A local copy's stop or start counts as a recovery for a minute | At 11,000 reads/s, no error with or without it. At 16,000 on a slower machine, 437,024 client timeouts instead of refusals: it helps only if the backlog drains |

Two smaller faults were fixed on the way. A write's 5 s timeout started at its first failure, so a write that then waited for a lock
was refused at once by a second failover. And where a site's round trip is a few milliseconds, the fixed hedge delay spent the
whole retry budget. The delay now rises as the budget falls, which needs no latency histogram.

## Freshness floors that rose without end

After a site returned at 22,500 reads/s, 3,332 read-only transactions were refused as too stale, most of them in the other sites, at a cut only 1 s old.
The refusals began 4.9 s after a primary moved back, which is the lifetime of a [freshness proof](freshness-proof.md). That primary was cold, so
cross-shard transactions stayed in doubt for about 1 s, and always overlapped.

A RESOLVE raises the floor of each proof that covers its PREPARE. "Covers" was tested on the floor that earlier RESOLVEs had raised, so each
transaction brought the next one under an old proof, and all floors followed the newest commit. This is the cascade that rules out a vector of
log indexes as a cut. A proof now remembers its initial floor: a PREPARE above it was logged after the proof's time, so it was not acknowledged before.
We found this by reading the code against the timeline, and a unit test shows the cascade. One more run had a single refusal, but no long doubt either, so it confirms nothing.

## The price of queueing

While a site is down, a real overload of the other two shows as latency and client timeouts instead of 9002, until a batch takes
2 s. We first limited the queueing to a minute after the loss. But a virtual machine can lose half its speed for seconds, and
refusing reads gains little here: a refusal costs nearly as much as an answer ([overload](overload.md)).

## Reads that queued for seconds

After those fixes no read was refused, but reads waited for 1.3 to 8 s. We added each thread's run queue delay to the timeline, and an independent client
with one connection and its own core, which tells the cluster's latency from the load generator's. Figures are the survivors' p99 in the worst second, for reads without a token.

| Change | How we knew | Gain by itself | Kept |
|---|---|---|---|
| [A low priority for the optimizing compiler, once warm](jit-compilation.md#the-optimizing-compilers-priority) | The router's loop waited for its core up to 91% of the time | 1,769 to 1,942 ms became 668 to 1,147, and writes resumed 0.6 s sooner | Yes |
| Grow the descriptor table before the JVM starts | `SELECT 1` on the independent connection stalled once for 27 to 30 ms, 1.5 to 2 s after the loss, in three of five runs. No collection, safepoint or class load was near it. Linux waits for an RCU grace period when it doubles the table of a multithreaded process | The stall has not come back. That second's point read p99 went from 22 and 34 ms to 11 | Yes |
| Read from the local replica that is last in the order of succession | The first one becomes primary, which moves its reads to a cold copy | None measurable: 489 to 1,065 ms against 553 and 664 | Yes: it costs nothing |
| Compile the collation pattern once | `Pattern.compile` was among the methods compiled during the logins | Not measured | Yes |
| [No JIT traps on nodes](jit-compilation.md#nodes-without-traps-tried-and-reverted) | 16 to 33 methods deoptimized per node | A loss: 489 to 1,065 ms against 257 to 500 | No |
| Serve new connections only in spare time | See below | None | No |

### New connections in spare time

`alternatives/new-connection-queue.patch` runs a new connection's input, TLS included, in slices of 0.5 ms between the established connections' passes, up to a maximum delay.

| Setting | With the queue | Without |
|---|---|---|
| One core per site, at most 250 ms: worst second | 586, 1,786, 610 ms | 651, 1,335, 438 ms |
| The same: writes resume | 1.8, 2.6, 2.0 s | 1.5, 1.8, 1.4 s |
| The same: the moved clients' point read p99 | 1,688, 3,506, 354 ms | 741, 819, 514 ms |
| Two cores per site, at most 20 ms: worst second | 75, 110, 56, 58 ms | 79, 97, 64, 93 ms |

We were sure that this was the main fix. But the order within the router's loop matters little when the loop as a whole waits for its core, and deferring the moved clients only
concentrates the backlog on them. These clusters have no TLS, whose handshakes might change the result.

### The load generator was part of the queue

| Cause | Evidence | Change |
|---|---|---|
| G1's pauses | A p99 of 41 to 46 ms in all three sites in one second, with a collection in the client | ZGC in scenario runs |
| Its JIT | 393 deoptimizations, and up to 1.25 cores of compiling in the first 2 s | No handler traps, less inlining, and probe keys computed beforehand: 0.2 to 0.7 cores for 1 s |
| The moving clients' logins ran on its two or three carrier threads | In the first second, all sites had a median of 200 ms while the routers had idle time | Scenarios use all the client's cores |

So part of the improvement over the earlier figures belongs to the measurement. The compiler priority's own gain was measured with the old client.
Rehearsing a move of 3% of the clients during the warmup gained nothing (73 and 79 ms), and was dropped.

### The new primary's slices, switched off

Six alternating runs on two machines, with one core per site and 14,000 reads/s:

| Slices | Writes resume | Worst second |
|---|---|---|
| On | 2.1, 1.8, 2.0 s | 1,221, 375, 823 ms |
| Off | 1.7, 1.6, 1.8 s | 696, 322, 696 ms |

So the gain in the first table is not confirmed: with the compilers out of the way, slices cost about 0.3 s. They stay only as a bound on one pass of the loop, which must
stay below the 800 ms lease whatever the backlog.

### Other wrong guesses

- The router's cache does not empty in a failover. A held cut keeps it valid, and 70% of a whole run's shard reads hit.
- A slow disk needs no detection. A follower applies what a quorum has committed without waiting for its own fsync, so its lag stayed below 270 ms and it kept serving.
  The scenario now times the detection directly, from the router's list of avoided copies.

### The final runs

[first-release-faults.md](first-release-faults.md) lists them. On one machine at 22,500 reads/s, the build from before these changes, with its own load generator, had a worst second of 1,417 ms and the new one 877; the moved clients' point read
p99 was 1,139 against 528 ms. That is one run each, and less than the earlier figures of 1.3 to 8 s suggest, which came from other machines. A partition or pause still costs a saturated site 0.9 to 1.7 s.

The return with disks had 5 errors instead of 3,519, and none was a 9001. That run had only 9,600 reads/s and no long doubt, so it does not confirm the fix to the freshness floors either.
The 5 were writes that the restarted router shed: its first writes took 4 s, on cold code beside five starting nodes, and a batch passed the 0.5 s write budget.

**A rolling restart on a saturated machine with 8% steal time refused 29 read-only transactions, and this is not fixed.** The scenario drains a shard's interim primary as soon as the preferred one has restarted, so
the role went to a process a few seconds old, in a site whose reads already queued for 2 s. Its writes took 3 s, transactions stayed in doubt for 2.6 s, and the site cut was 3.1 s old. A transaction that
starts on such a cut and lasts for seconds passes the staleness bound. This is inferred from the timeline. One remedy is untried: PREPARE and RESOLVE could pass the primary's queue.

The other was built: a drain prefers the followers that have been caught up longest ([patch](alternatives/drain-avoids-restarted-copy.patch)). Two clusters of each design ran side by
side on one 32-core machine, with one core per site, an 80 s warmup, a restart every 10 s and 0.3% steal time. That machine's capacity was not measured.

| Reads/s | Design | Reads refused or timed out | Writes failed | Point read p99 of the run |
|---|---|---|---|---|
| 11,000 | Present | 0, 0 | 0, 0 | 2.7 s, 1.0 s |
| 11,000 | Patch | 0, 0 | 0, 0 | 2.6 s, 5.3 s |
| 16,000 | Present | 32,207, 30,554 | 969, 0 | Timeouts |
| 16,000 | Patch | 48,967, 55,396 | 0, 1,336 | Timeouts |

**The patch is no better, so it is not in the product.** Every follower's write path is cold, whatever its age. At 16,000 reads/s the per-second p99 was 80 to 110 ms before the first restart, and
the backlog then grew over several restarts: each new JVM compiles for longer than the 10 s until the next one starts, on a core with no idle time. The refusals that we looked at were 9002
from a router. No run had a wrong answer.

## What is left

With two cores per site, the second of the loss still has a p99 of 60 to 290 ms. In three runs where it was 48 to 60 ms, the independent connection's slowest read took 16 to 30 ms. So about half is
the load generator, whose two cores run 300 or more logins at once. The rest is the router's own login burst and about 0.5 s of compiling per site.

Above about 3,000 commands per second and thread, [pacing](loop-pacing.md) takes a six-statement transaction's median from 1.3 to 6 ms. The p99 is then 8 to 9 ms without any fault, so a little steal time takes a second above 10 ms.

A follower has never run the write path, so a new primary interprets it. With two cores per site that costs about 0.15 s in its loop and 0.4 s in its compilers.
Followers could execute sample writes and discard them, or replay a training run's profiles. We built neither: every one of 1,280 processes would pay at each start, and a
start is when a restarted site has the least CPU to spare.
