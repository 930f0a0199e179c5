# Large transactions on one event loop

## The problem

A transaction was one log entry, and a node is one event loop. With two cores per site and 8,000 reads/s, one UPDATE of 100,000
rows per shard took 28 s, caused 11 elections and had 93 reads refused. A 40 MB value caused 7 elections.

## First changes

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

On the test machines a first touch of a page cost 18 µs. Disabling explicit collections did not help (10 elections), nor did a 1 GiB
initial heap without pre-touching (3).

## Bounded entries

An allocation profile and a log of tasks above 50 ms showed what remained.

| Cause | Change |
|---|---|
| **A bug:** lazy indexing of intents had dropped the branch that searches a large one in place. Its test compared only results, which were right | Restored, with a test that counts the writes visited |
| A 20 MB value was allocated about 22 times on the primary and 12 on a follower, plus a direct buffer per follower. Heartbeats queued behind it | A command above 256 KiB is logged as consecutive fragments, so every buffer after the first is at most about 1 MiB and dies young |
| The entry left the 4 MiB log cache at its fsync, and the event loop read it back from disk to commit it | The cache keeps up to 32 MiB that the state machine or a follower is about to read. Uncommitted entries are exempt from the catch-up rate |
| A follower that commits do not wait for got 1 MiB per 16 ms | A full batch is followed after 2 ms |
| The receive buffer doubled up to the frame's size | It is allocated once |
| Moving 100,000 rows into RocksDB was one task | An eviction above 1 MiB is written on another thread, and leaves memory 2,048 versions at a time |
| Releasing 100,000 locks was one task, before RESOLVE could be sent | 4,096 per task |
| Five of six "elections" in one run were planned transfers. A commit of a second's entries at once made the primary take itself for a slow applier | The lag must last for ten maintenance runs |
| The forced collection of the old generation fell on every commit, on all 15 nodes within 1.5 s | It waits while the old generation grows by over 4 MiB a second, up to three times its limit. The longest pause was 399, 484 and 526 ms in three runs without this, and 188 to 393 ms in five with it |

Two alternatives were reasoned and not built:

- **Writing the engine in bounded batches**, which I had taken to be necessary, needs a stored marker that hides a half-written transaction
  from restarts, checkpoints and state transfers, and cannot split one value. A write on another thread stays atomic. Reads cannot
  observe its timing, because the history floor rises first and the versions stay in memory until it ends.
- **Fragments of whole rows, streamed during execution**, would also shorten the time in doubt and let other writes pass. But the engine's
  last entry could then lie inside a transaction, and an abort would need an entry. With consecutive byte fragments, the empty entry of the
  next term is the only cleanup.

One run each on the same machine, in the moderate configuration with a warmup of 40 s. The changes were not measured separately.

| Scenario | Build | Time each | Elections | Oldest site cut |
|---|---|---|---|---|
| UPDATE | Before | 4.2 and 13.2 s | 2 | 1.79 s |
| | After | 3.4, 2.6 and 2.7 s | 0 | 0.86 s |
| 20 MB value | Before | 4.2, 1.4 and 0.8 s | 1 | 1.11 s |
| | After | 2.0, 1.3, 0.6 and 0.6 s | 0 | 0.88 s |

Three later runs of each on another machine, at commit 877ae24, had no election or refusal either, but **missed the 1 s limit on the site cut**:
1.59, 1.16 and 1.60 s for the UPDATE, and 1.06, 0.99 and 1.67 s for the value. That build also had other batch timing and compiler options,
so I cannot say how much is the machine. Two UPDATE runs with 20 to 22% steal time had no election.

## What failed

- Transparent huge pages made a first touch 5 times cheaper (0.7 against 3.2 to 4.2 µs per 4 KiB), and changed nothing here: the site cut was
  948 ms old with them and 857 ms without.
- A machine with 14 to 32% steal time had 6 and 2 elections with fragments but before the last three changes, and collections of up to 600 ms.
- No simulated failover cut a fragmented command short, since 1 MiB messages always held all of it: `fragments-outlive-term` survived 3,000
  seeds. With messages of 256 bytes it was caught, but a later commit's 5,000 seeds missed it again, so `FragmentScenarioTest` scripts that failover.
  No seed installs a state during an eviction, so `StateTransferTest` does.
- A window of 16 MiB per follower instead of 4 is untested: its only run had 22% steal time.

## Why the site cut misses 1 s: the heap's first touch

In the collector's log, a pause of 509 ms was the one that grew the heap by 28 MiB, where its neighbours took 30 to 80 ms. So I alternated node options
on one virtual machine, at commit 307e69a, with three UPDATEs per run. No run had a refusal or an election.

| Node options | Oldest site cut, ms | Longest young pause, ms | Point read p99, ms |
|---|---|---|---|
| Default, before the comparison | 742, 947 | not logged | 18, not recorded |
| Default | 1,163, 827, 1,005 | 508, 510, 445 | 39, 44, 23 |
| `MaxTenuringThreshold=0`, against copying rows between the survivor spaces | 1,030, 1,099, 807 | 646, 530, 565 | 62, 62, 45 |
| `MinHeapFreeRatio=80`, `MaxHeapFreeRatio=100`, against shrinking | 1,106, 921, 1,018 | 503, 355, 604 | 56, 26, 41 |
| Default, second round | 1,402, 1,092, 888 | 501, 539, 637 | 42, 26, 31 |
| `-Xms400m -XX:+AlwaysPreTouch`, second round | 800, 914, 608 | 124, 92, 96 | 18, 20, 16 |

Both of my first guesses were wrong. Pre-touching works, and cut the young pauses' sum from 22 to 25 s to 7 to 9 s. It is not the default, because it costs 310 MiB
per node, or 390 GiB at 1,280 nodes, for a gain that only bulk writes see. Full collections were no shorter with it; one took 869 ms.

Letting the site cut pass a large PREPARE was reasoned and not built. Other tables would stay fresh, but each read of the updated table would wait up to a
second instead of being a second old.

## What is left

The site cut waits from the PREPARE to the RESOLVE. In an instrumented run a PREPARE of 13 MB took 0.6 to 1.4 s to be applied, with 15 nodes doing
so on six cores, and its RESOLVE 0.1 to 0.6 s. Much of that is the first touch of a growing heap: a young collection took 1 to 2 ms into
memory that had been used before, and 30 to 120 ms into new memory. Streaming the rows before the PREPARE would take this out of the time in doubt.

Encoding a command and decoding it are single tasks, of 60 to 200 ms for 100,000 rows on a shared core, and the collector copies six objects
per row on every copy. Other writes to the shard wait behind the fragments, about 400 ms for 20 MB at 4 MiB per round trip.

## Shared nodes: every task above 2 ms

With 200 replicas on one event loop, a bulk write must not delay other shards. A patched build logged each pass of a loop that used over 2 ms of CPU, with its stacks,
during six UPDATEs of 100,000 rows (`benchmarks/write_contention.py bulk-write`). The machine's load average was 50 to 75, so all times are inflated. One run each; the changes were not measured separately.

| Cause | Change |
|---|---|
| Encoding on the primary; joining and decoding on each replica | Above 128 KiB both run on another thread. A primary does not decode what it encoded |
| Five sums over all writes, and one task that created all versions | A write set carries its size. Versions are created 256 at a time |
| 1 MiB was copied for each follower in one poll | 256 KiB per follower and millisecond |
| A page of an INSERT was one task, also before a direct PREPARE | 128 rows at a time. Added after the table below |
| After any conflict, a page of an UPDATE ran again in one piece | Its earlier parts stay if range locks protect them |

| | Primary's node: sum, longest | Followers' nodes: sum, longest |
|---|---|---|
| Before | 1,383 ms, 103 ms | 257 to 472 ms, 103 ms |
| After | 791 ms, 14 ms | 124 to 183 ms, 38 ms |

Streaming the codec on the loop, a fragment at a time, was not built: the page faults of a 16 MB value would have stayed there.

The remaining long passes are socket writes and first touches of buffers. **The collector now stalls more than the loop does**: 12 to 38 young pauses per node, 0.9 to 1.4 s in all, since each row keeps six objects for 7 s.
Still in one piece: a READ COMMITTED page after a conflict, one large value, and parsing a large statement on its router.

While one client wrote and then read 40 rows of 16 MB (`large-rows`), another's point reads had a p99 of 146 ms and a maximum of 240 ms, against 4 and 20 ms before it, at a load average of 54.
Each value is copied several times in one task on its router and on the node that reads it, and shares a connection with the other reads.
