# Version store

## Problem

A copy must answer at any cut of the last few seconds, while a two-hour export must pin no row versions. Every write is
applied on five copies, so its cost counts five times against reads per CPU second.

## Options

1. **Versions in RocksDB**, keyed by key and position. A point read becomes a seek (about 5 µs against 2 to 4 for a
   get, from the measurements before the design), and garbage needs a compaction filter, which the Java binding lacks.
   Not built.
2. **Newest version in RocksDB, older ones in memory.** This was the design. Each apply must first read the value that
   it replaces.
3. **Oldest version in RocksDB, newer ones in memory (chosen).** RocksDB holds the state as of one log entry about 7 s
   ago. Later entries wait in memory and move to RocksDB in batches.

Thread CPU per applied write, for 2,000,000 rows of 150 bytes, a 32 MiB cache and 7,000 writes in the window. Option 2
was a minimal loop (get, remember, write); option 3 is `VersionStore`. Three alternating runs on a busy machine.

| Keys | Option 2 | Option 3 |
|---|---|---|
| Skewed (log-uniform) | 15.8, 18.1, 18.6 µs | 2.7, 3.3, 3.4 µs |
| Uniform | 21.5, 24.2, 28.2 µs | 3.7, 6.5, 7.4 µs |

Option 2 wrote one batch per entry. A busy shard could batch those too, so the gap is an upper bound; at 100 writes/s
per shard there is nothing to batch.

Option 3 has other gains:

- Replaying the log after a restart rebuilds the history, so a restarted copy serves old cuts at once.
- Rows need no commit position on disk. Whether a key changed after a snapshot is known from memory alone.
- Writes to a hot key within one batch become one.
- Dropping a table needs no versions: the range is deleted when its entry leaves memory.

## What it costs

- Memory holds whole new rows, where option 2 holds only a marker for an insert. A bulk load is limited to the history
  budget (an eighth of the heap) per 7 s on each shard.
- A scan merges two sources.
- A read-write transaction that has read rows cannot outlive the history. It pins up to 60 s while memory allows.

## A wrong first version

I wrote the in-memory side of a scan as a stream over `TreeMap.subMap(...).values()`. Its iterator asks for the size,
which for a sub-map walks the whole range, so each page of a long scan would cost the entire history. It is a plain
iterator.
