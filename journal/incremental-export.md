# Incremental exports

## Problem

`export --since` must give the exact inserts, updates and deletes between two cuts, at a fifth of a full export's cost when 1% of the rows changed, evenly spread.
A full export costs about 2,700 ns per row, of which RocksDB's iterator is 710.

## Options

The first and the last were built. The figures of the others are estimates.

| Option | Cost at 1% | Verdict |
|---|---|---|
| Scan both checkpoints and compare | Two iterators: over half of a full export | Kept for when nothing better is known |
| Skip the table files that both checkpoints share | Small until a compaction reaches the last level, and then as above, since even changes touch every file. That took 5 minutes of rewrites in [export.md](export.md) | Not reliable over a day |
| Compare hashes of blocks or key ranges | A block of 20 rows has a change with probability 18%, and the hashes need a scan | No |
| RocksDB's sequence numbers | The last level zeroes them and drops tombstones unless a snapshot holds them back. The Java API does not expose them, and a scan would still read every row | No |
| A change stream from the log | Proportional to writes, not to changed rows. A day at 25,000 writes/s of 200-byte rows with before images is 860 GB for each copy. A lost holder needs the stream replaced too | Right for an archive; too large here |
| **Holders record the keys that are written** | Two point reads per changed row | Chosen |

A record is the key behind an 11-byte prefix, with no value, in the same batch as the eviction that writes the row. So it is as durable as the row, is replayed with it, and is in every later checkpoint.
Only the holders of a named cut write records: three of five replicas, and none while there is no such cut. For them it doubles the entries that an eviction writes. That cost was not measured separately.

The prefix has the id of the newest cut below the write. So the changes since a cut are a merge of the prefixes from its id on, and a release deletes a range.
A start record, flushed before the cut's checkpoint, says that the records are complete. It is valid only if both checkpoints have it. State transfers and copies of cuts do not carry it,
and the first eviction after a release deletes it, so every gap leads to the full comparison.

## Results

One run each, on a machine with a load of 30 to 115. CPU seconds of nodes above idle, plus the worker. The applied changes equalled the full export in both.

| Shards, rows | Full | 1% changed | 1,000 rows by `--where` | Ratio | Ratio above the `--where` run |
|---|---|---|---|---|---|
| 8, 3 million | 6.5 + 14.9 | 1.2 + 6.2 | 1.7 + 4.0 | 0.34 | 0.11 |
| 256, 2 million | 2.0 + 19.3 | 0.4 + 9.4 | -0.8 + 5.9 | 0.46 | 0.29 |

At these sizes the worker's start and one file for each shard dominate, and the idle correction is as large as the nodes' figures.

A first version recorded every evicted key. Evictions trail by 7 s, so a cut taken just after a load counted the whole load as changed: 1.1 MB read for 34 changed rows. Records now depend on each version's commit position.
The keys still in memory at the later cut do count, whenever they were written.

## Disk space for a day

Calculated, not measured. 25,000 writes/s on 256 shards are 8.4 million writes per shard and day. If each changes three new keys of 25 bytes, the records take at most 0.9 GB per holder before compression.
The replaced files reach the shard's size at the cut, 11.7 GB of rows, once about a third of it is rewritten, and cannot exceed it. That is at most 12.6 GB per holder, within the default budget of 32 GB.

The free-space rule compared one replica's cut with the whole disk's free space. With 200 replicas on a node it would have acted only when the disk was 99.5% full. It now compares the node's sum.
