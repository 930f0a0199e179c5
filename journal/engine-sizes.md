# Sizes of caches, buffers and tables

## Problem

A node may hold 213 replicas of 12 GB. Its block cache was 682 MiB on any host, while the filters alone take 3 GB. With a limit of 20,000 open files, a replica could keep 36 of its 180 tables open,
and each open read a table's whole index and filter. A flush waited for compaction while it held one of the node's two permits, so two replicas could stop the truncation of the log.

## Decisions

All figures are single runs of the engine alone, on three cores of a busy virtual machine.

| What | Rule | Evidence |
|---|---|---|
| Block cache | The nodes of a host share a quarter of its memory | RocksJava cannot resize a cache, but an unfilled one takes no memory, so it follows the data by itself. A local cluster keeps its small cache, because it shares its machine |
| Table size | The multiple of 64 MiB at which a replica's tables fit its descriptors, set at each open and flush | Below |
| Indexes | A restart point every 8 entries | 0.15% of the data instead of 0.49%. Filters take 0.12% with rows of 1 KB, and 1.09% with 100 bytes. The longer search in a block [does not show in the mix](memory-tree.md#cost), whose rows are mostly cached |
| Write buffers | Half of the cache, and at most 512 MiB in all | A node flushes at 256 MiB of log, so larger ones would stay empty. By calculation, five times that would save a fifth of the compaction, and replay five times as much at a start |
| Compaction threads | A quarter of the cores, from 4 to 16; two compactions for each replica | Not measured |
| Cache shards | One for each 2 MiB instead of 16, up to 64 | Not measured |
| Flush | `allow_write_stall`: it does not wait, and later writes are refused instead | `RocksAssumptionsTest` flushes 22 times with compaction blocked |
| `strict_bytes_per_sync`; table format 7 | Set explicitly | From RocksDB's source; not measured |

2.5 GB were loaded in key order with the options of one of 213 replicas, and then read uniformly from the page cache with room for 36 open tables:

| Table size | Tables | Write amplification of the load | Reads of files for each row | KB for each row | µs for each row |
|---|---|---|---|---|---|
| 64 MiB | 38 | 6.5 | 1.26 | 10.8 | 23 |
| From the data | 28 | 6.8 | 0.98 | 4.0 | 15 |

Shards of 12 GB were not run. They get tables of 704 MiB at a limit of 20,000, and 192 MiB at 65,536. Tables that exist grow only when a compaction rewrites them, so the manual now asks for 524,288.

## Rejected

| Option | Why |
|---|---|
| One `SstFileManager` for all engines | By its source, it resumes one database every 5 s after a full disk, which is 18 minutes for 213. It also adds to its reserve at each open and never subtracts. Its limit is a fixed size, not free space. So a compaction can still meet a full disk, after which the engine recovers |
| A shared `RateLimiter` on writes | It also limits flushes, and a cut needs all of a node's within 10 s |
| The same on reads only, which would spare flushes | Built and removed: a test's compaction of 2 MB counted 19 KB. I guessed that cached blocks were the cause, and was wrong; the cause is unknown |
| `prepopulate_block_cache`, so that a flush makes no row cold | RocksJava has no setter, and an options string cannot name the shared cache |
| No filters in the last level | Every INSERT checks an absent key, and would read the disk |
| Replacing `key()` on an invalid iterator | RocksJava has no other way to get that key. A test now fails at any new minor version, until the source has been checked again |
