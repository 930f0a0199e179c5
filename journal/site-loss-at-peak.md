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

## What is left

A follower has never run the write path, so a new primary interprets it. In the 4 s after an election, a profile had 400 ms in the
interpreter, of 860 ms outside the compilers. On a saturated core that makes the difference between 1.3 and 2.5 s. Running the C1
thread at normal priority changed nothing (2.6 against 2.5 s), because the backlog is gone before most methods reach their threshold.
Followers could execute sample writes and discard them; we did not try that.

The failover, about 1,300 logins and this backlog all arrive in the same two seconds. At 80% load the survivors need 10 s or more to work them
off, and reads wait meanwhile.
