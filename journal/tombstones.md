# Scans over deleted rows

## Problem

A page was limited in rows, but one cursor step crossed any number of keys without a row: RocksDB's tombstones, deletions
among the recent versions or in the transaction's own writes, and versions above the cut. All of that ran on the event loop.

The test: one shard, sites 40 ms apart, 2.1 million rows, of which the first 2 million are deleted in transactions of 10,000. Then 12
connections repeat one statement. One run each, on a machine shared with builds.

| Statement | 711bf83 | Now |
|---|---|---|
| `DELETE ... ORDER BY id LIMIT 1`, for 20 s | 34 statements, median 8.6 s; 32 fail with 9003 or 9004 | 384, median 0.56 s, queued for one row lock; none fails |
| A descending read that ends in the deleted range, for 5 s | 22, median 2.9 s; 11 fail | 11,077, median 4 ms; none fails |
| `SELECT MIN(id)`, for 5 s | 136; 111 fail | 12,009, median 4 ms; none fails |
| Elections | 21 | 0 |

## Design

1. **A cursor can stop at a key without a row**, at least every 32 recent versions or about 128 RocksDB entries. A program charges that to its
   page as 8 rows and ends the page there like at a row, so no continuation format changed. The stop is an entry with a key, so the cursors
   that only watch keys (in-doubt guards, read ranges) needed no change. It is opt-in: a caller that does not know of it stays correct.
2. **Scans remember the empty ranges that they crossed** (`EmptyRanges`, at most 256). A range holds from the position of its newest version
   on, and any new version splits it. Step 1 alone would leave about 60 pages or more, each a round trip, for every statement until compaction, and
   compaction cannot help with the 7 s of recent versions or with the write buffer.
3. **RocksDB compacts a file** in which half of any 8,192 consecutive entries are tombstones. This serves snapshots and restarts, which have no cache.

The three were measured only together. `TombstoneScanTest` checks each by counting steps.

## Rejected without measuring

- An exception that ends the page at the skip limit: every wrapper would have to catch it and decide whether its own check had covered the skipped keys.
- `memtable_op_scan_flush_trigger`: with a skip limit of 64 its threshold must be lower still, so a busy queue would flush after every eviction.
- `min_tombstones_for_range_conversion`: it covers neither recent versions nor the first scan, and it makes reads write.

## What to know

RocksDB reports the key at which a limited iterator stopped through a property that its Java API lacks. `key()` reads the same field, although
the iterator is invalid. That key may have a row, so the cursor seeks to it before it calls it a tombstone. The tests fail if an upgrade changes this.

Retaining a snapshot still visits every recent version once. It now appends them to a list instead of a tree.
