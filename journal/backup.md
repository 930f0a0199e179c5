# Backup and restore

**Problem.** Five replicas do not undo a wrong DELETE, and only a restore can change the shard count. Only the chosen options were built.

| Question | Choice | Rejected by reasoning |
|---|---|---|
| What is copied | Stored entries, scanned from an export's checkpoint | Table files are faster, but keys have no hash prefix, so another shard count must read every entry anyway |
| How it is loaded | Ordinary transactions of 1 MiB, from a router's client inside the command | Ingestion needs a log command, and files on all five replicas. It is probably the only way to 200 MB/s per node |
| Visibility | Table ids are kept, and the catalog becomes visible last. A marker refuses DDL meanwhile | New ids would allow a used cluster, but they are in index values and foreign keys |
| Delayed requests | The marker holds a step number that only rises | Idempotence is not enough: a late duplicate could undo a later change |
| Indexes | Copied, and placed by a hash that is computed from the key and checked against the source shard | Building them again needs each unfinished job's rules |
| Deletions | Routed by their key. One of a unique index without the shard key is looked up on every target shard whose hashes overlap the source shard's | The log has no old values. At first all deletions went to those shards, which multiplies a transaction's size |
| Writes while following | A flag in the restored catalog, which routers check. They know no table without it | A check of the marker on nodes costs every write a lookup |
| Entries without an index in the catalog | Skipped if their ids are below the catalog's next ids, and so dropped; else an error | Skipping all of them would hide a lost table |
| Temporary tables | Copied; the target's routers drop them | `CREATE TABLE ... SELECT` renames one, so skipping its rows would restore it empty |

**Wrong guess.** I assumed that only deletions lack a shard. When two rows of one source shard swap a unique key, the log has only a new value for the local entry,
and the old one stayed on another target shard. `BackupIT` found it. Such a value now also deletes the key on the other shards.

## Rates

`benchmarks/backup_rate.py`: 6,000,000 orders, 1,243 MB of entries, from 12 shards to 16; six nodes with 40 ms links and the command on one machine with 32 cores. Three alternating runs, with the command's start.

| | MB/s | CPU seconds of the nodes; of the command |
|---|---|---|
| Backup, all six runs | 269 to 303 | 15 to 19; 14 to 16 |
| Restore with 7 s of history | 29.0, 26.1, 27.3 | 273 to 284; 27 to 28 |
| Restore with `ShortenHistory` | 60.1, 48.3, 51.9 | 262 to 283; 27 to 29 |

A replica keeps each write in memory for 7 s, within 256 MiB a node, and bulk writes wait for that. So cores could not raise the rate. Nobody reads the invisible entries,
so the restore now lets replicas keep 300 ms while over half of that memory is used. On four cores it gains nothing, as they are saturated at 24 MB/s; with a quarter of the heap it gained 7.9 to 21.8.

The goal of 200 MB/s per node is missed: each node stores five sixths of the entries, or about 43 MB/s. Nodes spend 0.22 CPU seconds per MB, so 32 cores could not pass about 140 MB/s
without ingesting table files. What limits the present rate, with about 12 cores busy, was not profiled. A backup's effect on read latency was not measured.

## Second review

A model that had not written the code ran random writes and DDL (key changes, global, prefix and expression indexes, 14 key types, a foreign key) beside both `--follow` commands.
Faults were `kill -9` of either, the loss of a site of either cluster, and moves. Four runs finished, from 8 to 3, 4 to 7, 3 to 8 and 1 to 6 shards: the stored entries of both clusters were equal,
and so were the rows at 12 tokens. With SIGTERM to both commands, the switch took 0.3 to 1.7 s. A fifth run ended at a router crash in `ALTER TABLE`, which is fixed.

| Defect | Found by | Fix |
|---|---|---|
| A new stream under load reported a fork, twice in a row: one shard's cursor preceded its writes below another shard's position | The first run | The cursor waits until every shard has closed the position |
| After two writers had overlapped, a resumed restore could skip changes | Reading | Each segment names its start |
| A cut between a forced recovery and the catalog's repair has global indexes that no restored cluster rebuilds | Reading | The backup waits for the repair |
| A forced recovery of the target lost restored rows silently | Reading | The marker holds the recovery epoch |
| A standby whose archive was lost or forked refused DDL for ever | Reading | `restore --end` |
| An older release would copy a newer one's rows unread | Reading | Files name a cluster version. `ReadLog` needs no check: it is part of the first version that negotiates |

## Missing

- A source transaction above the target's limit on PREPAREs stops a restore that follows.
