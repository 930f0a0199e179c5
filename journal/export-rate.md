# Export rate per core

## Problem

A Parquet export moved about 50 MB/s of row data per core, node and worker together. The target is 100, which for the benchmark's 191-byte
orders is 1,910 ns per row. It now moves 69 to 74, or 79 to 86 once a worker has warmed up. The target is missed.

## Roofline

Nanoseconds per row. The floor is an estimate for these files on an undisturbed core. The last column is a profile of the final code on an
8-core virtual machine, whose cores took up to 1.6 times as long for the same work when the host was busy.

| Step | Floor | Measured |
|---|---|---|
| Read, check and decompress 4 KiB blocks; step through and merge them | 200 | 710, all in RocksDB's iterator |
| Copy rows to a page, and the page to a socket | 80 | 220 |
| Receive the page | 50 | 100 |
| Locate, parse and encode 10 values | 200 | 450 |
| zstd level 1 | 330 | 490 |
| SHA-256 and write | 60 | 80 |
| Collector, compiler, startup and the rest | 0 | 600 or more |
| Total | 920, or 210 MB/s | 2,600 to 2,800 without the profiler |

The two libraries take 1,200 of the 1,910. About an eighth of the iterator's time is LZ4 and checksums; the rest is a system call, an allocation and
cache bookkeeping for each block of 20 rows, and three layers of iterators for each row.

## Changes

Each row adds one change to the row above. Three rounds over all builds, on one machine; CPU seconds for 3,058 MB, as median and range. Nodes
were restarted and warmed by one export before each run. Differences below 10% are within the noise.

| Change | Nodes | Workers | MB/s per core | Files, MB |
|---|---|---|---|---|
| Before: parquet-java's column writers, plain values | 19.9 (19.4-22.7) | 36.8 (34.1-42.0) | 54 (47-57) | 924 |
| Batches encoded a column at a time, delta-packed integers, times parsed without objects | 20.7 (19.6-21.0) | 33.0 (32.4-33.9) | 57 (56-59) | 894 |
| Node: columns located without a reader, adjacent ones in one copy, a presized page | 17.6 (15.5-19.3) | 32.5 (29.6-34.7) | 61 (57-68) | 894 |
| Reused compression buffers | 19.3 (18.1-23.4) | 32.9 (31.8-36.9) | 59 (51-61) | 894 |
| String lengths apart from their bytes, bounds by 7-byte prefix | 18.1 (16.8-20.9) | 27.0 (26.4-34.9) | 68 (55-71) | 838 |
| Compile thresholds times 5 | 19.4 (18.7-19.9) | 29.2 (28.2-32.4) | 63 (59-65) | 838 |
| Node: one reused row buffer instead of an array per row | 15.9 (14.8-16.9) | 26.6 (26.5-28.5) | 70 (69-74) | 838 |
| Not kept: a zstd hash table of 256 entries | 17.2 (16.1-19.9) | 25.4 (24.9-28.9) | 72 (63-75) | 1,112 |

The reused compression buffers and the thresholds show no gain here. The thresholds stay because they cut the compiler's share of a profile from 7.1 to 3.3 s,
and an export of an empty table from 5.7 to 2.9 s of CPU (measured with a factor of 10); hot code reaches its best tier later, which takes most of that back in a 10 s run.
parquet-java still writes page headers, indexes, the footer and the bit packing. `ParquetEncodingTest` compares values and statistics with DuckDB.

## Compression

The writer alone, on a busy machine; medians of 15 interleaved runs.

| zstd setting | ns per row | Bytes per row |
|---|---|---|
| Level 1 (kept) | 1,062 | 52 |
| Level 1, 1,024 hash entries | 915 | 67 |
| Level 1, 256 hash entries: almost only Huffman coding | 781 | 69 |
| Level -1 | 824 | 77 |
| Level -20 | 673 | 107 |
| Level -1000, almost none | 542 | 128 |

The small hash table beats every negative level, which turn Huffman coding off. End to end it gains at most 5% for a third more bytes, and it
would miss the repeated keys of JSON values. It is [a patch](alternatives/export-small-hash-table.patch).

## What did not work

| Attempt | Result |
|---|---|
| 64 KiB of explicit readahead for checkpoints | About 80 ns less per row in a bare iterator loop, but no gain in an export: each page seeks again, and reads ahead in every level |
| A checkpoint without a block cache, or with mmap | 30 to 120 ns less in that loop. The first would slow the point reads of SQL snapshots; the second turns a disk error into SIGBUS |
| Serial or G1 collector, a fixed young generation, huge pages, no tiered compilation, no on-stack replacement | 35 to 40 s of worker CPU for all, in no stable order. A 32 MiB young generation multiplied collection time by 8 |
| The guess that parquet-java's per-value calls were a third of a worker | Removing them gained 10%. Parsing text and packing bits remain |

Not built: decoding table files in Java, which would save perhaps 450 ns but reimplements RocksDB's format, merging and range deletions; and
larger blocks, which every point read that misses the cache would pay for. The first is the only change in sight that would come near 100.

## Time remaining

The estimate divided all remaining bytes by the total rate. At a limited rate that rate falls as small shards finish, so shards of 200 and 1,000 MB, each
100 MB in, were given five ninths of the true time. It is now the maximum over shards of each one's remaining bytes at its own rate. That is too high for an
unthrottled, CPU-bound worker with uneven shards, whose last shards speed up.

## Toward 150 MB/s per core

Not reached, and nothing below was kept. 150 MB/s is 1,270 ns per row, and RocksDB's iterator and zstd take 1,200. All runs were short, on a
32-core machine with a load of 40 to 125, so they show only large effects.

In a 573 MB export of 8 shards, `perf` put 52% of the worker's samples in compiled Java on the shard threads, about four times the steady cost, and 10% in the compilers.
The guess was that threads on different cores contend for the profile counters of code that C2 has not compiled yet. Worker CPU seconds:

| Change | 8 shards, 573 MB | 256 shards, 382 MB |
|---|---|---|
| None | 12.8, 10.3; 12.7, 10.8, 9.1 | 30.1, 14.1, 11.6 |
| Pinned to one core | 6.2, 7.1 | |
| C1 only | 9.6, 11.3 | |
| C2 only | 10.4, 9.8 | |
| Compile thresholds times 1; times 0.3 | 10.3, 12.9; 18.0, 18.8 | |
| One encoding thread for the first 96 MiB, then one per core ([patch](alternatives/export-encoder-limit.patch)) | 9.5, 9.9, 9.2 | 17.6, 11.7, 19.3 |
| An export of no rows | 2.5, 2.9 | |

One core halves a short export's cost, but the limit on threads did not reproduce that beyond the noise, and made runs a little longer. So contention in the encoders is at most part of the cause.

Adding an export to the startup cache's training run took a one-row export to 2.3 s of CPU, from about 2.7, at a different machine load. The cache, which every process maps, had also grown from 65 to 83 MB since that baseline. Not kept.
