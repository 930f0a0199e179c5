# The start of an export

## Problem

A cut of 256 shards has 768 holders, and each created its checkpoint at once. A checkpoint flushes two databases and calls `fsync` or `fdatasync` 26 times, so a local
cluster's one disk got 20,000 of them beside the replication logs. Read p99 rose to 0.3 to 2.7 s. A long SQL snapshot did the same at its first renewal.

## Changes

1. **A node creates one checkpoint at a time** for exports and named cuts, and one for SQL snapshots. Eviction waits at the cut for up to 30 s, and a checkpoint after that
   would fail the attempt. So a replica leaves the queue after 10 to 20 s, or when its history reaches half of its budget. A slow disk or heavy writes then cost latency, and not the export.
2. **The overlay is copied when the checkpoint starts.** Until then the cut reads the history. Before, a node's loop copied the overlays of 128 replicas in one pass.
3. **The holders' checks are spread.** Each holder asked four peers and measured its files once a second, and all did so in the same pass. Each now adds a fixed delay of
   up to 20 ms per replica of its node. With 213 replicas, a lost holder or an exceeded disk budget is noticed up to 4.3 s later. Moves do not wait for that delay.
4. **A worker starts a shard every 30 ms**, or when one finishes. 256 threads in uncompiled code had taken every core of a machine that it shared with the cluster.

## Measurements

256 shards and 100,000 buyers on a quiet 32-core AMD EPYC machine, with the mix at 100,000 reads/s. After 30 s of warmup and 12 s of measurement, the first export of the
cluster's life starts on the same machine and disk. Each row is one run. The runs also tried [collector options](pause-times.md), so they differ in more than the first column.
No answer was wrong. Without an export, the median second's point read p99 was 7 to 18 ms.

| Variant | Cut retained after, s | Measured, s | Point read p99 of the run, ms | Of its worst second and site |
|---|---|---|---|---|
| No queue | 5.3 | 26 | 410 | 578 |
| Change 1, one at a time | 12.2 | 26 | 13 | 26; the worker's last 3 s were not measured |
| The same, with ZGC in the nodes of one site | 13.4 | 26 | 2,458, and 69 errors | 2,671, in that site |
| Change 1, two at a time | 7.6 | 26 | 155 | 214 |
| **All changes, one at a time** | 10.9; 17.1; 16.7 | 36 | 30; 27; 32 | 152; 118; 104 |
| All changes, two at a time | 9.9 | 36 | 29 | 183 |
| The same with `--rate 10KB` | 7.3 | 40 | 137 | 356 |

Changes 2 to 4 were not measured apart. I first kept two at a time, because one reaches the queue's timeout here. That was wrong: in two of three runs
with two, reads and writes were slow for as long as the checkpoints lasted, probably because the logs' syncs waited for the disk.

**The goal of at most 2 ms more is missed.** The first two seconds have a p99 of up to 83 ms, while the nodes' compilers use 1.5 to 2 cores. Nodes without deoptimization
traps had the same peak. The worst second is usually one of the worker's last, in which it uses about five cores of the cluster's machine. With `--rate 10KB` that peak is absent.

## Long snapshots

`cellgate verify --rate 100 --seed 701583707 --faults kill-site --duration 90s` passed on 256 shards on that machine in its one run, with all autocommit writes and 97% of the long snapshots served.

## Not built

- Pacing in the worker's requests. A holder checks the cut's freshness when the request arrives, so a late request would find the cut too old.
- A checkpoint that is never opened for writing, with its overlay in a file of its own. It would save about half of the syncs, and changes the stored format.
