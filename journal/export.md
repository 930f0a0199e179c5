# Holding a cut for an export

## Problem

An export reads 11.7 GB per shard at one cut for up to two hours, while writes go on. A node keeps only 7 s of versions. The first frozen
cut was a RocksDB snapshot plus an in-memory overlay. It died with the process, so a rolling restart would end a night's export, and
nobody could tell what it cost on disk.

## Options

| Option | Memory | Disk | Survives a restart | Verdict |
|---|---|---|---|---|
| Hold back version cleanup | Grows with every write | The log cannot be truncated | Only by replaying that log | Not built; see the numbers below |
| RocksDB snapshot and overlay | The overlay | At most one old version per key, inside live files, where it cannot be measured | No | Kept for a cut's first seconds, since it needs no I/O |
| Checkpoint with the overlay written in | An 8 MiB cache for all cuts | Replaced files, which can be counted | Yes | Chosen |

A checkpoint is taken off the event loop, so it catches the engine at some later entry than the snapshot did. That is harmless while the entry is
at or below the cut: the overlay has the cut's value of every key that changed in between. Eviction therefore pauses at the cut for at most
10 s, and only while memory allows. The checkpoint's own stored entry is then checked, so correctness does not rest on that pause.
A SQL snapshot becomes a checkpoint at its first renewal, which spares short snapshots and hedged duplicates a flush.

The plan was two holders per shard. Two are not enough: after a site loss the surviving holder can be elected primary, and primaries
serve no export. One replica in each site always leaves a replica. The price is a third copy's retained files.

The export talks to nodes directly. Its cut is the highest clock that they report, so it needs no site cut and no router, and the nodes
check freshness as for any read. Workers split shards by index. Claiming shards dynamically would give them all to the first worker,
because at the default rate a worker runs all its shards at once.

CSV escapes formula-like text by default. That changes values such as `+49 30 1234`, which a finance job may not want, so the escape is
reversible and `raw-csv` omits it.

## Speed

16 million orders, 3,058 MB, Parquet, on one 8-core virtual machine; CPU seconds. The hosts were shared, and the same worker code took 30 s
in one batch and 40 s in the next, so only rows of one batch compare. Batch A has one run per row, and B has five.

| Batch | Change | Nodes | Workers | MB/s | Kept |
|---|---|---|---|---|---|
| A | 256 KiB pages, zstd level 1 | 17.2 | 31.6 | 267 | |
| A | No statistics for long text | 19.0 | 30.7 | 290 | No: within the noise |
| A | Also 1 MiB pages | 15.1 | 31.7 | 332 | Yes. Across 40 ms, one 256 KiB page in flight would cap a shard at 6 MB/s |
| A | Also zstd level -1 (files +48%) | 15.6 | 31.4 | 327 | No |
| A | Also zstd level -5 (files +79%) | 15.1 | 30.6 | 333 | No |
| A | 1 MiB pages, level 1, the parallel collector | 15.3 | 29.6 | 333 | Yes |
| B | As committed | 19.7 to 24.4 | 38 to 41 | 227 to 248 | |
| B | Adjacent columns in one copy, a presized page, 128 KiB readahead | 19.0 to 23.5 | 39 to 43 | 224 to 247 | No: within the noise |

The best run was 71 MB/s per core and the final ones 48 to 51, against a target of 100. A worker's profile is 30% zstd, 34% compiled Java (mostly parquet-java's
per-value calls and text parsing), 18% JVM and 16% kernel. The guess that a lighter compression level would remove a quarter was wrong:
the total did not move, probably because hashing and writing the larger files costs as much. A node spends 0.7 to 1.4 µs per row, of which RocksDB is 28%
and the JVM, with three JNI calls per row, 19%. Untried: writing Parquet pages without the column writers, reading values into a reused
buffer, and blocks above 4 KiB. No one of them can double the rate.

The first runs also showed SHA-256 at 9% of a worker, as Java code on a processor with SHA instructions. The startup cache was keeping hot
methods at the C1 tier in every process, which has since been fixed.

[export-rate.md](export-rate.md) continues this with a new Parquet writer.

## The long hold, and holding back version cleanup

The first run had 2 shards of 3.1 GB, 390 writes/s each, 31 minutes. That run used a build from before the startup
cache fix, so its absolute latencies are high. It has no period without a cut before the hold, only 2 minutes after it.

Recent versions took 1.0 MiB for a window of 7 to 8 s, which is about 0.13 MiB/s. The right-hand columns extrapolate that; they were not run.

| Per copy | Checkpoint, 31 minutes | Held-back cleanup, 31 minutes | Held-back cleanup, 2 hours |
|---|---|---|---|
| Versions in memory | 1 MiB | 240 MiB | 940 MiB |
| Versions of the hottest row, about 18 writes/s | 140 | 33,000 | 130,000 |
| Extra disk | 117 to 208 MiB | The log since the cut | The log since the cut |
| At the limit | The cut is released | Bulk writes wait from 128 MiB, with the default heap | All writes wait from 256 MiB, after about 33 minutes |

At the production rate of 100 writes/s per shard, two hours would be about 240 MiB: at the limit, with no room for a burst or a second export.
Holding back cleanup fails the database, and a checkpoint fails only the export.

Extra disk came in one step, at the first compaction, and then stayed level. The run wrote about 1% of the shard, so it does not exercise the
bound of one copy, which follows from the checkpoint's files being fixed. The heap after young collections rose by about 7 MiB a minute on
every node, holder or not, and fell at each full collection; resident memory is the steadier figure. No page yielded in this run.

## The two-hour hold

The setup and results are in docs/export.md, and each minute is in [export-hold.csv](export-hold.csv). Rows of 2 KB loaded at 36 MB/s, so the full size took 11 minutes.
The loader's checksum and a ledger that DuckDB can reconcile replaced a reference export, so writes never had to stop. The build predates the new Parquet writer and the
replacement of lost holders.

| Per copy, at 225 writes/s of which 150 are 2 KB rows | Checkpoint, measured | Held-back cleanup, extrapolated from 5 MiB per 7.5 s |
|---|---|---|
| Versions in memory after 2 hours | 5 MiB | 4,800 MiB, and 7,800 more for the rewrites |
| Versions of the hottest row, about 6 writes/s | 45, by calculation | 43,000 |
| Extra disk | 378 MiB after 80 minutes; 4,444 MiB after the rewrites | The log since the cut |
| Outcome | No request failed | All writes wait from 256 MiB, after 6 minutes |

The guess that uniform payers would make compaction replace files everywhere was wrong. In 80 minutes they wrote a tenth of the shard, which the upper levels absorbed, and
extra disk stayed at 378 MiB. Range rewrites were therefore added in the middle of the run. They reached the last level after 5 minutes, and after 22 one holder had replaced every
file. Extra disk then stayed at the shard's size at the cut, on the six holders between 4,056 and 4,445 MiB by `du`. So "at most one copy" is exact, and is reached once about a third
of a shard's rows have been rewritten.

Resident memory rose for 11 minutes after the restart while caches filled, and was then level. It rose by 125 MiB in the first minute of the rewrites and stayed there, also after the release.

Read p99 did not return to its earlier 18 ms when the rewrites ended. One candidate is the page cache: the export then read files that the live database no longer shared, on machines with 8 GiB for
14 GiB of files. Another is the shared hosts, since single minutes had reached 41 and 49 ms before. It fell to 18 and 21 ms in the last two minutes, which is too short to tell, and there was no control run without a cut.

Replicas yielded 34 pages. After a minute at the default rate, the export estimated 96 more minutes; 92 minutes later it had 4.5 left at that rate.

## Mistakes

- The first harness ran a short benchmark for a baseline. Its checker scans all 48 million rows before and after, 3 minutes each time, so it was
  abandoned and the hold started 6 minutes late.
- A batch of speed runs was lost because a collector flag in `CELLGATE_JAVA_OPTIONS` also reached `cluster status`, which chooses its own.
