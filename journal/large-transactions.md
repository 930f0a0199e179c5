# Large transactions on one event loop

## The problem

A transaction is one log entry, and a node is one event loop. With two cores per site and 8,000 reads/s, one UPDATE of 100,000
rows per shard took 28 s, caused 11 elections and had 93 reads refused. A 40 MB value caused 7 elections.

## Causes and changes

| Cause | Change |
|---|---|
| Slices did not yield. Netty 4.2 runs tasks for up to 1 s before it polls, and a task that queues the next slice is run in the same pass. The simulator polls between tasks, so it never showed this | `EventLoop.executeAfterIo` for read, apply and eviction slices |
| Every key was indexed as an intent, and removed again: once on a follower and three times on the primary | An intent above 2,048 writes is searched in place, since it is sorted |
| All versions of an entry were indexed in one task | 2,048 per task. They are invisible until the last step: above the closed position, or still in doubt |
| All copies stall on the same entry, and each then blamed the others | A process's own stall, up to 2 s, does not count toward its election timeouts |
| A buffer doubled for the few bytes after a large value | It grows with a margin |

The changes were not measured separately, and runs of one build differed widely. At 4,000 reads/s for 20 s:

| Build | UPDATE: time each | Elections | Oldest site cut | 20 MB value: elections |
|---|---|---|---|---|
| Before, with a profiler attached for the UPDATE | 13.2 and 5.2 s | 8 | 2.7 s | 5 |
| The first four changes | 32.7 s | 6 | 3.5 s | 3 |
| All five, and a better key hash | 4.5, 4.5 and 3.0 s | 2 | 1.3 s | 5 and 2 |
| The same with `-Xms640m -XX:+AlwaysPreTouch` | 3.9, 4.1 and 2.7 s | 0 | 1.6 s | not run |

So the large value is not clearly better. On a 32-core machine with one shard and no other traffic, the UPDATE took 1.3 to 1.8 s and
the value 0.5 to 0.9 s, with no election.

## What is left

Encoding the entry on the primary, and moving it into RocksDB 7 s later, are still single tasks, and the collector copies
all of the transaction's objects. On the test machines a first touch of a page cost 18 µs, and one 20 MB value faults about
24,000 pages on the primary. Disabling explicit collections did not help (10 elections), nor did a 1 GiB initial heap
without pre-touching (3).

The complete fix is to log a transaction as several bounded entries and to write it to the engine in bounded batches. The
second part needs the engine to hide a half-written transaction from checkpoints and state transfers. It is not built.
