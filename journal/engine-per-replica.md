# One RocksDB per replica, or one per node

## Problem

A node now hosts about 213 replicas at 256 shards, and 853 at 1,024. Each engine had its own 256 MiB block cache, three write
buffers of 64 MiB, a disposal thread and no limit on open files, and they were opened one after another.

## The prototype's figures

These are not from cellgate. They come from a throwaway benchmark with its RocksDB options and row shape: 213 shards, 6 million
rows, 128 MiB of write buffers, a 256 MiB block cache, on a shared 32-core virtual machine. Ranges cover three runs, and differences
below about 30% are not established. Cellgate itself was never built with one database per node.

| | One database, shard prefix | Four databases | Column family per shard | Database per replica |
|---|---|---|---|---|
| µs per write on one replica, Zipf | 2.5 to 2.8 | 2.6 to 2.8 | 2.7 to 3.0 | 2.8 to 3.0 |
| The same, uniform | 5.2 to 7.2 | | 6.2 to 7.7 | 6.2 to 7.4 |
| Write amplification: Zipf, uniform | 1.5, 3.6 | 1.5 | 0.9, 2.7 | 0.9, 2.7 |
| Anonymous memory, MiB | 344 to 345 | 340 to 346 | 407 to 408 | 429 to 435 |
| File descriptors | 290 | 314 | 1,220 | 2,280 |
| Reopen, ms | 31 to 34 | 57 to 95 | 180 to 226 | 3,000 to 3,800 |
| Export a shard by hard links, ms | not possible | not possible | 16 to 26 | 12 to 25 |
| Drop a shard, ms | 3 to 6 | 2 to 3 | 108 to 115 | 7 to 14 |
| Ingest a shard, ms | 87 to 103 | 72 to 136 | 121 to 150 | 14 to 42 |

With `WriteBufferManager` as the flush trigger, a Zipf write cost 11 to 12 µs and memory reached 780 MiB.

## Cellgate's engine

`RocksEngine` alone in a JVM with a 32 MiB heap and a 256 MiB cache, three runs, on the same machine at a load average of about 30.
It creates the engines, writes 2 million random rows of 128 bytes over them, flushes, and reopens them in a new process.
Memory is anonymous and resident, above the JVM's own 60 MiB. Descriptors are above its 66.

| Engines | Threads | Create, s | Reopen, s | MiB after reopening | MiB after the writes | Descriptors after reopening |
|---|---|---|---|---|---|---|
| 1 | 1 | 0.13 to 0.19 | 0.12 to 0.21 | 7 to 10 | 98 to 106 | 11 |
| 213 | 1 | 5.9 to 8.2 | 3.5 to 4.9 | 62 to 66 | 331 to 339 | 1,704 |
| 213 | 16 | 0.9 to 1.4 | 0.6 to 1.0 | 68 to 70 | 337 to 342 | 1,704 |
| 853 | 16 | 2.7 to 4.8 | 2.0 to 3.5 | 224 to 227 | 508 to 515 | 5,971 |

So an engine costs 0.3 MiB, six descriptors and one for each table, and no thread.

## Decision

One database per replica. It costs the same CPU, and the 3 s of opening fall below 1 s in parallel. In return checkpoints stay hard
links, an import stays a switch of directories, a corrupted table costs one replica and not 213, and the files of a node with one
replica keep their format. The price is about 240 MiB and 1,700 descriptors at 213 replicas.

`EngineResources` holds what is shared: the block cache, the checkpoints' cache, up to four flush and four compaction threads, and
one disposal thread. A write buffer is half of the cache's size divided by the number of engines, between 1 and 64 MiB; the runs above had 1.2 MiB at 213 engines. An import uses
16 MiB until it is complete, or a shard of a gigabyte would arrive as a thousand files. Tables may use half of the process's
descriptor limit, in equal shares.

[engine-sizes.md](engine-sizes.md) has the later rules. Not measured here: shards of gigabytes with 1 MiB write buffers, and a bulk load of one such shard, which makes many small files.
