# Copying a replica as files

## Problem

The primary scanned its rows and the follower reinserted them, at a fixed 16 MiB/s per shard. A model's stress test measured 17 MB/s for one shard and 134 MB/s for a node: 5.5 hours for a node
of the user's 3 TB. Without the limit, the window of 2 MiB would have allowed 52 MB/s across 40 ms. Any restart or election started a transfer again, and the data crossed sites even if a neighbor had it.
Retained snapshots had a second transfer of rows, at 8 MB/s.

## Design

| Part | Job |
|---|---|
| `core/file`: `FileSource`, `FileSink` | Sets of immutable files, with no knowledge of RocksDB or the network. `MemoryFiles` serves the simulator |
| `RocksFiles`, `StagingDirectory` | A checkpoint's files; a directory that receives them and survives a crash |
| `FileSender`, `FileDownload` | One attempt between two replicas, with credits, checksums and the link's pacer |
| `SnapshotOffer`, `SnapshotReceiver`, `NodeCopies`, `SourceSelector` | Who copies when, from whom, and whether the result may be installed |

A backup can read `Checkpoint.getFiles`. A restore or import can fill `Engine.getImportSink` with `FileSink.copyFiles`, and call `Import.loadFiles`.

**The follower pulls, and the primary only approves.** A push belongs to one term. Now the primary names sources, and checks that the image's last entry is in its own log. That entry's checksum covers
the whole history, so an old or forked source is rejected. A new primary repeats the check while the bytes keep flowing.

At first the primary also waited until its own commit index had reached that entry. Seed 384 showed the cycle: with three restarted replicas a commit needs all five, so it needs the copy, and a source
had applied more than the new primary knew to be committed. Each such source cost 21 s, until it gave up its image. An applied entry is committed, so the wait was removed. Rejecting the image instead would have
sent the copy to the primary, often across sites, and discarded the received files. `ReplicaCopyTest.imageBeyondThePrimarysCommitIndexIsInstalled` has the case.

**Resuming is deduplication.** The source keeps nothing between attempts. Each attempt gets a new checkpoint, and the receiver asks for the files and tails that it lacks. So one mechanism covers a restart of either side,
preemption, and a log that was purged under a copy: each round copies only the tables written during the last. The receiver also links tables that its engine or its checkpoints already have.
A checkpoint that the source keeps under a lease was rejected on paper: it needs expiry and accounting, and still needs the deduplication for a purged log.

**Identity of a file.** Names repeat on other replicas and on restored disks. A checksum of the whole file would make the source read 12 GB before its first byte, and rocksdbjni 11.14 has no option to store
file checksums in the MANIFEST. The last 8 KiB of a table have the random id of the session that wrote it, so their hash and the size identify it.

**Verification.** Scanning rows checked every block for free; copying files would spread a bad block. The receiver runs `SstFileReader.verifyChecksum` on each table while the next arrives. After a mismatch it tells the source,
which checks its own file and is rebuilt if that fails too. Verifying on the source was rejected on paper: it stalls the pipeline, loads the node that serves reads, and misses a bad resumption.

**Keys that must not travel.** The records of changed keys hold only for the engine that wrote them, and the row scan stopped below them. The receiver now deletes their range before it uses the files.
A received cut already has its source's end marker (N21), so its own marker is longer, and its description has the expected value.

**Slack** is the number of running, verified voters beyond three. The least goes first. A voter with a [gap](log-only-voters.md) is not counted. Only a negative slack preempts, because slack flickers with every slow acknowledgement, and each new attempt costs the source a flush.

## Measurements

One shard of 2,082 MB of incompressible rows, with no requests and the tables evicted from the page cache. The whole cluster ran on three cores of a busy machine, where `dd` with `oflag=dsync` wrote 808 MB/s.
One run each, before copies yielded to requests.

| Run | From listening to serving | Rate overall; once the pacer had risen |
|---|---|---|
| From the same site | 8.9 s | 234; about 460 MB/s |
| Across 40 ms | 10.0 s | 207; about 350 MB/s |

| Fault | Bytes received in all |
|---|---|
| None | 2,082 MB |
| The receiver is killed after half | 2,078 MB counted; the last sample before the kill misses a few |
| The source is killed after half | 2,078 MB |
| The primary is killed after half | 2,082 MB |
| Four bytes of the source's fourth table are overwritten | 2,371 MB. The copy changed its source, and the source was rebuilt |

The source's event loop spent 0.6 CPU seconds per GB, and its other threads as much. The receiver's loop spent 1.5 and its disk threads 1.4, its start included.

After copies began to [yield to requests](background-work.md), `benchmarks/rebuild_rate.py --shards 8 --gigabytes 2 --read-rate 1000` ran once, with nine processes and the generator on the same three cores.
No answer was wrong. The rates are near the throttle's minimum of 100 MB/s per link, and **miss the goal of 400 MB/s**.

| Rebuild of seven replicas | MB/s | Point read p99 | Write p99 |
|---|---|---|---|
| None | | 13 ms | 104 ms |
| A node of site b | 102 | 47 ms | 131 ms |
| A node of site c | 112 | 46 ms | 334 ms |

A second run logged the throttle's inputs, and gave 100 and 127 MB/s. The guess that the copy's syncs delay the log was wrong: the cores were 83% busy, and event loops were late.

| Rebuild | Intervals | With a late loop, summed over six nodes | With a slow sync | In which the main source backed off |
|---|---|---|---|---|
| None | 60 | 5 | 1 | 2 |
| A node of site b | 91 | 28 | 5 | 30 |
| A node of site c | 76 | 20 | 6 | 24 |

The share is multiplied by 1.1 or by 0.7, so it falls to its minimum once over 21% of the intervals are congested, on any of the six nodes. Four fifths of a rebuild come from one neighbor, so that minimum is nearly the node's rate.
The constants were left: read p99 had already tripled. Reaching 400 MB/s under requests probably needs the chunks off the event loops. There is no run on a quiet machine.

## Faults on real processes

A model ran each once.

| Case | Result |
|---|---|
| 256 shards of 4 MB; the neighbor restarts during a rebuild | **The remaining 190 shards were all copied across sites.** A failed attempt went to the end of the queue, so every queued copy tried the neighbor and excluded it. Now a copy keeps its turn, and interrupted copies go first |
| The same after that fix, with TLS | The restarted neighbor sent 516 of 800 MB. A fifth of the shards have no neighbor, and a copy with less than 1 MiB received does not wait |
| Site a is lost during that rebuild | 57 replicas did not serve, and 50 copies stopped, until it returned: an emptied replica cannot vote, and a copy needs a primary |
| The disk is too small, and later fills during the copy | The copy waits, deletes its files, and ends 5 s after space is freed |
| Kills after the new generation is linked, and before and after `ACTIVE` is replaced | No table is copied again, and the checksum of the rows equals another site's |
| 13.5 MB/s of updates, while a slow source sends 400 MB at 11 MB/s | One copy; the replica serves 17 s after it |
| An emptied holder of two named cuts, killed between them | Under 1 MB is received for both. Its incremental export equals another site's |

## What failed, and what is left

- The pacer starts at 256 KiB/s, so the first 3.5 s of a link carry under 50 MB. That halves the rate for 2 GB, and is a tenth of the time for 12 GB. It protects narrow links, and was left.
- The first version offered only followers that had answered within 500 ms, so a neighbor's short pause would have sent a whole shard across sites. Asking a neighbor always cost each shard a timeout when it hung, so it is now asked if it has reported within 5 s.
- RocksDB deleted a checkpoint's old MANIFEST in the background, after it had been listed. A test under load found that; checkpoints now delete at once.
- Four simulator tests had used the fixed rate to make a copy slow. They now slow or fill the receiver's disk, with the same assertions.
- Chunks pass through the node's event loop, 240 KiB per task. A loop of its own, or `sendfile` without TLS, would remove that cost; neither was built.
- Reads and writes go through the page cache. What a copy of terabytes evicts there was not measured.
- If both nodes of a site are empty, both copy across sites.
- The injected link has no TCP window. A real link of 40 ms needs larger socket buffers than Linux allows by default; that is calculated, not measured.
