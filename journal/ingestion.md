# Loading table files through the log

**Problem.** A restore wrote rows in ordinary transactions, at 26 to 60 MB/s on 32 cores ([backup.md](backup.md)). Every replica decoded each row, kept it as a version, and wrote it through a memtable and compactions.
3 TB would take most of a day, and the benchmark could not be loaded at that size at all.

| Option | Verdict |
|---|---|
| Shorter history for bulk writes | Built earlier: twice the rate, and the same CPU per row |
| Files through the copy service, and only their names in the log | By reasoning about twice as fast as the chosen one, since nothing is written twice. But a replica can reach the entry without its file, which needs retention, fetching and a fallback copy |
| **The file is the log entry** | Chosen. Fragments already log commands of 16 MiB, so failover, catch-up, gaps, moves and copies need no new rule |

The command builds sorted RocksDB files, and commits each as a single-shard transaction (`Command.IngestFile`). The rows appear with one catalog transaction.

## Rules

The mutants are in `simulation/mutants`.

| Rule | Why | Mutant |
|---|---|---|
| Files go only where nobody reads: a cluster under the restore marker, or a table with a new id and a lock | They have no versions, and caches and snapshots are not told. A repeated file changes nothing | `load-keeps-table-id`, `load-ignores-table-version` |
| A replica evicts its history first if that has a version or a discard in the file's range | Earlier entries reach the engine 7 s late, and a late range deletion erased an ingested file | `ingestion-ignores-versions`, `ingestion-ignores-discards` |
| The range leaves `EmptyRanges` | Scans would skip it | `ingestion-keeps-empty-ranges` |
| The primary verifies the file before it appends | RocksDB ingests a corrupted block without an error, on all five replicas | `unverified-file-is-logged`, `file-blocks-are-not-verified` |
| No eviction runs during an ingestion, which is retried on a full disk | It would block the event loop for up to 15 ms, and could record a later entry as stored | `ingestion-allows-evictions`, `ingestion-is-not-retried` |
| A command without a file precedes the publication, and waits for the earlier files | See below | `ingestion-is-not-awaited` |
| A backup stops at its cut's next table id | The engine is ahead of its stored entry, so a checkpoint can have a later table's files | `backup-copies-later-tables` |
| Compactions cut tables at the first key byte | A table from the catalog to the metadata keeps files out of the last level, and compactions then rewrote 1.3 to 1.5 times the load | `tables-span-key-prefixes` |
| The sender waits for every running replica, with two files in flight for each primary's node | Three replicas commit, and the other two would fall behind without limit | None: it is no safety rule |
| The publication fails after any forced recovery | Acknowledged files may be lost | `load-ignores-forced-recovery`, `load-outlives-repair` |

**Applying does not wait for the file.** The first design finished the entry only after the write, sync and ingestion. That stops the replica's closed position for each file, and with it token reads and writes of other tables.
Since nobody reads the range, the entry now counts as applied when its ingestion starts, and only the next such command, or another one of several fragments, waits. The price is the one extra command per table and shard.

**The index's form comes from the primary.** An engine keeps whole indexes within a budget, and partitions the rest. The sender asks after each file, so a small dataset reads as fast as an inserted one, and a large one fits the memory.
The file's size comes from there too, since a node with a heap of 256 MiB takes only 2 MiB.

A fifth of the simulator's seeds loads files, writes and discards beside the faults, and compares replicas with a model (`SimulatedIngestion`).

## Rates

A backup of 370 MB, taken by 1750bcff from `bench --buyers 1500000`, was restored into new clusters of 12 shards, in three alternating rounds. Six cold nodes, three routers and the command shared three cores, at times with a build.
Every restore had the source's checksum.

| Build | Seconds | Nodes' CPU seconds, until 10 s later | Command's CPU seconds |
|---|---|---|---|
| 1750bcff | 58.3, 40.3, 35.0 | 187, 119, 99 | 12.7, 9.7, 7.8 |
| Table files | 19.0, 19.3, 30.2 (beside a compiler) | 51, 51, 77 | 12.8, 16.1, 15.4 |

The medians are 2.1 times the rate and 2.3 times the MB per CPU second of the nodes, short of the goal of five times. In a profile of such a short load, 21% was the kernel clearing new pages and 14% the JIT compiler; most of the rest copied bytes.

The new `bench` loaded the 1750bcff cluster through `INSERT`, and the new `restore` refused it for its cluster version.

## Wrong guesses

- **`verifyChecksum` finds every corruption.** Of 241 inverted bits it missed 28: with default options it reads no filter partition. With the engine's options it missed 7 bytes, the global sequence number, which no checksum covers. The file now also ends with a CRC32C.
- **The repair after a forced recovery raises every table's version**, and so fails a running load. It does that only for a table that it changes. `TableLoadTest` showed it.
- **The first test of `ingestion-allows-evictions` did not catch it.** Its writes were fragmented, which stopped the replica before any eviction. The other 13 mutants were caught in their first run.

## Workers

A load records each table's part on its own shard, so any number of commands can share and resume it, and the last one publishes. A restore has steps that only one command may take, so its first worker assigns shares through shard 0.
A share of a restore is a run of consecutive data files. Merging all source shards of one target shard would avoid overlapping files at another shard count, but needs 8 MiB for each of them.

## What remains

- A restore that is killed starts again, as before.
- A forced recovery can discard the entry of a file that a surviving engine has ingested, if that replica had not yet stored the commit index or got the file in a copy. The load then fails, and its keys are discarded. If the recovery also undoes the start of the load on every shard, or the load was published on another, that replica keeps rows that its peers lack. This is reasoned, not reproduced. Rebuild the shard's other replicas after such a recovery.
