# One log per node

## Problem

Each replica had its own log, fsync, rollback-detection record and clock monitor. At the user's 98 writes/s per shard a
replica syncs once per entry, and a sync costs far more CPU than its entries. A node with 213 replicas paid that 213 times.

## Measurements

One event loop appends 20,833 Poisson entries/s of 180 bytes to 213 replicas, collected every 1 ms, with no consensus and no
rollback-detection record. CPU is that of the whole process, the generator included, over 4 s after 6 s of warm-up. Latency runs
from the intended arrival to durability. The runs alternated.

**The machine was heavily overloaded** (32 cores, load average 61 to 134, a shared disk). CPU and sync counts are usable; the
latencies show mostly the scheduler and other users of the disk.

| Log | µs per entry | Syncs/s | p50, ms | p99, ms |
|---|---|---|---|---|
| One per replica (`SegmentedLog`, last in 57203f8) | 139, 77, 119 | 19,895, 4,350, 5,430 | 3.2, 80.5, 60.2 | 19, 178, 203 |
| One per node | 16.1, 18.5, 21.7 | 480, 370, 369 | 2.9, 4.5, 4.6 | 64, 59, 96 |

The old log became cheaper in its second and third runs only because it fell behind, and so batched.

With one replica and 100 entries/s, both synced 81 to 92 times a second and used 0.17 to 0.19 cores, nearly all of it the
generator's timer and the JVM. Their p50 was 2.9 to 3.3 ms (old) and 3.0 to 3.8 ms (new), and p99 9 to 21 ms and 10 to 104 ms.
So that layout showed no difference that this machine could resolve, and the old writer was deleted.

With 850 replicas and 2 million records of one entry (396 MiB, in the page cache), three starts took 1.3 to 1.6 s (1.0 s of CPU),
and the heap then held 72 MiB. Reading a replica's old entries, each in another frame, cost 2.3 to 2.8 µs per entry.

## Decisions

| Question | Choice | Alternatives, none of them built |
|---|---|---|
| Who writes | One blocking task per frame, on the loop's pool | A thread with its own queue saves no wake-up, and the simulator could not schedule it |
| Pacing | One sync per 2 ms, with a burst of four; a full frame does not wait | A fixed tick delays a vote and the entry after it on an idle node |
| Zero-filling | 256 KiB with the frame that needs it | Whole segments in the background would cost 1,280 nodes gigabytes at creation |
| Index | 24 bytes per record in one array per replica. A record counts 256 bytes against retention | Back pointers on disk need less memory, but complicate truncation and copying |
| Lagging shard | Copy its entries forward in the same log, 256 KiB per step | Asking the engine to flush does nothing for a replica that cannot apply or commit |
| Rollback-detection record | The id of the last frame, and one bit per verified replica: one write per sync | An address alone would verify a longer log of an abandoned history |
| Clock alarm | An immutable object with the samples from before it; each replica ends it by itself | One flag per node either lets one replica clear it for all, or lets one without a quorum suppress the next alarm |
| Conversion | Write format 2 beside format 1 with the term last, then delete format 1 oldest first | A second directory needs a rename, and the previous release would not refuse it |

TiKV's raft-engine (`src/purge.rs`) rewrites only regions with fewer than 32 entries, into a second queue, and asks the caller to
compact the others. One queue means one recovery order, and a copy is then just a record that replaces no suffix. Its price is that
a replica that stays behind is copied once per pass over the log. So copying waits until garbage outweighs live entries.

Installing a snapshot advances a replica's durable index before any frame records it. A disk restored in that instant is verified
without the snapshot. That is safe, because a snapshot holds only entries that a quorum had committed without this acknowledgement.

## Wrong guesses

- "Garbage must outweigh live entries" was first the only rule. With little retention the log then kept flushed segments that
  needed no copying at all, and two snapshot scenarios no longer needed a snapshot. Such segments now go at once.
- The purge learned the lowest needed address from the first new frame. A flush before that frame made it write a lower address
  while it deleted up to the recovered one, and the next start reported corruption. `RandomLogTest` found that at seed 27.
