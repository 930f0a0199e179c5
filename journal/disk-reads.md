# Reads that miss memory

**Problem.** A node read RocksDB and old log entries on its event loop. With one disk capped at 50 IOPS, 65% of its site's point reads timed out,
and rows in memory and heartbeats waited too.

A program reads recent versions, locks and in-doubt rows, which belong to the loop, so it cannot simply move to another thread.

| Option | Result |
|---|---|
| Run the program on a thread, against a frozen view | Needs a copy of the history for each read. Chosen only for retained snapshots, which have one |
| On a miss, warm the block cache and run again | Rejected on paper: no progress if the cache drops the block first, and quadratic for an index scan or a bulk write |
| Treat a missed key as absent, and collect all misses in one run | Rejected on paper: a primary would take gap and insert locks for rows that exist |
| Load into the request; for a scan or many keys, by a dry run on the engine alone | Chosen. The engine is 7 s old, so a dry run reads nearly the same keys |

`ColdDataIT` reads 5,000 cold rows through an index in at most 40 loads. A dry run that ends early, as on a duplicate that was deleted since, leaves
one key per round; a request gives up after 30 s of loads.

**Loaded rows age.** An eviction can write a key to the engine and drop its version while a load is in flight. Holding evictions back would let a slow disk
stall applying. Instead a request marks the list of evictions, and lays the later ones over its rows. Without that overlay, seed 7 fails `AtomicVisibility`.

**The queue.** A read from the page cache costs less than waking a thread, so reads go in batches of about 0.5 ms. A disk serves reads and the log's syncs
from one queue, so a read of over 20 ms halves the threads. Refusing by an estimated wait was dropped on paper, since one pause distorts the estimate; waits are counted in
timer ticks instead. Those constants were not tuned on real disks.

## Two unsteady tests

**The number of loads.** CI once counted 44. Each of the scan's ten pages has its own loader, and one whose first miss was a row spent three single-key loads before its dry run. Hedged reads added loads on other replicas.
A page with a continuation now starts with the dry run (`RowLoaderTest`), and the limit stays 40.

**The stalled disk.** That test failed on an overloaded machine. I suspected the router's hedges, but with 4 s between the reads, all 12 took at most 335 ms, and the node stopped following 20 s after the setup.
The setup moved the primary to a flushed replica, and the failback started a new term. A follower applies nothing in a term that is not on its disk, since a restart could then follow a primary that lacks those entries.
So the system was right, and the test raced a timer. It now repeats the stall if the term has changed, and requires every read of every attempt.

That alone left a sibling, in 1 of 8 runs beside load: after the failback, the test of writes met a primary whose rows were still in its write buffer. The setup now flushes all five replicas, and moves no primary.

## Cost of a miss

`perf` on one node of 2 shards, with 100 MB of table files in the page cache, 16 MiB of block cache and 32 MiB of row cache. `bench --keys uniform`
sent 6,000 reads/s, and 48% of them missed. One run each on a busy machine, so only the shares mean anything.

| Share of the node's CPU | `get` in the cache tier | `keyMayExist` after a recent miss |
|---|---|---|
| Finding out on the loop | 16.4%, of which 7.3% built the native exception | 12.3% |
| The load itself, on another thread | 17.6%, of which 2.1% is `pread` in the second run | 17.9% |

I expected the hand-over between threads to dominate. The largest avoidable cost was RocksJava's exception for `Incomplete`. `keyMayExist` has none, but it reports an
error as an absent key, so those answers are confirmed by `get`. That doubles the cost of an absent key, so an engine uses it only for 8 reads after a miss.
What remains is RocksDB's search, which a miss does twice. Skipping the first would make block cache hits queue behind misses.

With `fault slow-disk --delay 50ms` on both nodes of the clients' site, for about 18 of 30 s at 2,000 reads/s and a 2 ms link, the nodes refused 965 loads. No client's read was refused or
failed, and the point reads' p99 was 8 ms and their p99.9 182 ms.

## Data larger than memory

`benchmarks/cold_reads.py` gives the nodes a small heap and cache, and drops their tables from the page cache ten times a second. No limit on a process's memory was available, so it counts
the device's reads instead. These runs had 865 MB of tables and 355 MB resident for each node, which is 2.4 and not 5 times; the caches held 5% of the data. All nine servers and the clients shared three cores of a busy
virtual machine, whose disk gave `fio` 109,000 to 129,000 reads/s. One run each, and the second build also has unrelated changes, so **no difference in time is established**.

| `--data-mb 1000 --heap-mib 128 --seconds 6 --cold-rate 2000` | Before | After |
|---|---|---|
| Uniform reads/s, with the cores saturated | 10,500 | 13,700 |
| Reads of the device for each | 1.02 | 0.97 |
| CPU of the nodes for each, µs | 107 | 95 |
| p99 of a cached read, a cached update and a cold update, ms | 4.8, 91, 94 | 4.8, 89, 91 |
| The same beside 2,000 cold reads/s | 6.9, 91, 94 | 8.7, 98, 96 |
| The same with 1,000 IOPS on both nodes of the site, beside 4,000 cold reads/s | 80, 140, 159 | 99, 153, 187 |
| Statements refused in that phase | 429 | 2 |

Under uniform reads, `strace` showed no `pread64` on a node's loop. The loop takes a third of the node's CPU: 11% for the search that finds the miss, and 3.5% to wake threads. The read itself takes 46%, of which a third is in the kernel.

Four causes were found by reading, and changed together. Each has a unit test.

- Writes queued behind reads for threads, and were refused when reads had filled the queue. Transactions now have their own queues.
- Every loaded row entered the row cache, which evicts the oldest, so cold reads made hot rows cold. A row now enters at its second read.
- A dry run of thousands of fast reads counted as one slow read, and left two threads for all scans. Its slowest read counts now. The second build also counted a single key as slow from 4 ms instead of 20, to shorten writes on an overloaded disk. The table shows no such gain, and a healthy disk of 8 ms would keep two threads, so that was reverted.
- A RESOLVE whose PREPARE had no room for its values read and decoded them on the loop. Off the loop, 24 could run at once just when memory is short, so large ones now take the decoding permit.

**What remains.** When misses exceed the disks of a whole site, routers move a share of all its reads to another site, because they cannot tell a hit from a miss beforehand. Hits then pay that round trip,
and the log's syncs share the overloaded disk.

[alternatives/memory-only-reads.patch](alternatives/memory-only-reads.patch) sends such a read to the local node first, which refuses a miss at once and keeps its share. It applies for 10 s after a refusal by the node's disk.
One cluster start each, with 300 MB, 1,000 IOPS on both nodes and 4,000 cold reads/s, on a machine with a load of 100:

| | Without | With |
|---|---|---|
| p99 of a cached read with healthy disks and 1,000 cold reads/s, which is the noise, ms | 58 | 44 |
| The same under overload, three intervals of 6 s | 130, 92, 99 | 79, 56, 36 |
| Statements refused in them | 0, 0, 0 | 0, 0, 116 |

It is not applied: the refusals are unexplained, and it has no test. In the simulator, disks of 15, 22 and 30 ms gave the same latencies with and without it. At 30 ms the share fell from latency alone, without any refusal,
so a refusal is the wrong trigger. A reply that says whether it read the disk would let routers measure hits and misses separately.
