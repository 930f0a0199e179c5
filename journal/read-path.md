# The read path: where the CPU went

All figures here are single runs of sysbench point selects (Zipf keys, 1,000,000 rows, 128 connections) on one 8-core
virtual machine, with 4 cores for the 23 server processes and 4 for the client. The same MariaDB ranged from 27,000 to
38,000 reads per CPU second on it, so only large differences mean anything. [first-release-performance.md](first-release-performance.md) has the repeated runs.

## Steps

| Step | Reads per CPU second | Router µs, user + kernel | Node µs |
|---|---|---|---|
| Baseline, 1 router thread | 13,100 | 10.6 + 23.2 | 43 |
| Caches and closures (`read-cache.md`, `replication-cpu.md`) | 17,000 | 12.3 + 24.3 | 22 |
| 3 router threads | 38,100 to 40,000 | 6 + 14 | 4.5 |
| No replay of the startup cache's training | 49,900 to 58,200 | 3.8 + 12 | 2.3 |
| io_uring | 59,100 to 67,400 | 2.8 + 11 | 2.4 |

io_uring alone, before the training fix, gave 46,000 to 46,800. With 4 router threads on the 4 cores, on new data and
later in the day, the last build gave only 35,300 to 42,100. I did not find how much of that was the host.

## What I got wrong

**The router was not slow; it was waking the client.** 38% of its samples were in one kernel function, the end of
`try_to_wake_up`. With one router thread the client's cores were mostly idle, so every reply paid for an inter-processor
interrupt, about 14 µs on this hypervisor. MariaDB's four threads kept those cores awake. I had expected fewer threads to be
cheaper, through larger batches. In a closed loop they are dearer; at a fixed low rate they are cheaper.

**None of our hot code had reached the optimizing compiler.** Flat profiles with `vtable chunks` and `C1 Runtime` in them
looked like cold caches, and I blamed the machine for half an hour. `jcmd Compiler.codelist` showed 2,944 methods at tier
1, which is final, and 281 at tier 4. The ahead-of-time cache had been trained with `TieredStopAtLevel=1` to build faster,
and JDK 25 replays the training's compilation levels. One flag cut the marketplace mix at 30,000 reads/s from 10.5 to 7.7
cores.

## No gain

| Tried | Result |
|---|---|
| Transparent huge pages | 39,600 to 41,200 against 38,100 to 39,000: within the noise, and more memory per node |
| io_uring on nodes | Idle CPU 1.59% against 1.38% in one pair of runs, and equal in another. Nodes keep epoll. With it on every loop, one `cluster up` command aborted with no crash report; the cause was not found, and commands keep epoll |
| Reading scan keys and values through a direct buffer | 258 to 280 ns per row against 264 to 348 |

## The marketplace mix

It is far from the goal of 25,000. At 30,000 reads/s and 1,870 writes/s on a busy 32-core machine:

| Threads | Cores | Wake-ups/s | µs per wake-up |
|---|---|---|---|
| Router loops | 3.27 | 18,200 | 179 |
| Node loops | 3.23 | 18,400 | 175 |
| Log writers | 0.70 | 7,000 | 100 |
| Compilers, still warming up | 0.57 | | |

An open-loop request mostly finds its thread asleep and its caches cold, on the router and again on the node for the half
that misses the cache. The same router code costs 14 µs per read when it is never idle. Cost therefore falls with load:
4,700 reads per CPU second at 50,000 reads/s and 7,700 at 120,000 for one build. The compiler fix and io_uring together
took the second figure to 8,900.

Holding a loop asleep to collect requests came later, and showed that wake-ups were a smaller part than I thought: see
`loop-pacing.md`.

## Token reads after a cross-shard commit

They wait 23 ms (writer in the primaries' site) or 43 ms (elsewhere) at the median, against 2 ms after a single-shard
write, because the client is answered before RESOLVE has travelled to the replica. The router could tell replicas the
outcome directly. Not built: the replica must also have closed the commit position, which takes as long.

## io_uring is out again

It was the routers' default for an hour, and passed every fault run. Then a test process that opens and closes such loops
aborted with `tcache_thread_shutdown(): unaligned tcache chunk detected`: a corrupted native heap. With the aborted command
above, that is two aborts, both in processes that close io_uring loops, and none that I saw with epoll. I should have taken the first
seriously. The cause is not found, so it may not be limited to shutdown. `alternatives/io-uring.patch` has the change; it is worth
about 15% of a point read once the cause is known.
