# The storage engine

The engine holds one version of each key, about 7 s in the past, and the replication log is its write-ahead log. It
must never stall the event loop, must replace its whole state atomically, and must be small enough to run 1,280 times
on one machine.

## Replacing the state

| Option | Verdict |
|---|---|
| Delete all keys, then ingest files into the same database | Two steps, so a crash between them needs a marker and a recovery path |
| Build a second database and rename directories | Open snapshots still use the old path |
| Build a second database and replace a pointer file | Chosen. One rename commits, and old snapshots keep their database by reference count |

The pointer file also carries the format version. RocksDB reports a missing `CURRENT` or manifest as an I/O error, or
creates an empty database, so the engine checks for both and reports corruption.

## Measurements

One run on a shared 32-core AMD EPYC virtual machine at low load; 8-byte keys, 100-byte random values, 256 MiB cache.

| What | Result |
|---|---|
| Opening, one write and one flush | 13 MiB more anonymous memory, 3 more threads |
| `get`, 10,000 of 1,000,000 keys | 2.5 to 2.6 µs |
| `get`, all 1,000,000 keys | 4.9 to 5.5 µs |
| `get` of an absent key | 1.0 to 1.2 µs |

Indexes and filters are partitioned and live in the cache, so memory does not grow with the shard. Whole indexes and
direct buffers were not compared.

## A full disk

On a 24 MiB tmpfs with 18 MiB of ballast, `tryWrite` began to return false after 8,379 rows of 1,000 bytes. Reads
worked and `flush` threw. 1.9 s after the ballast was deleted, RocksDB's own recovery accepted writes again, and a
reopen found every row. This needs a mount, so it is not in the test suite; the simulator covers the callers' side.
