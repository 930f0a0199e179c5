# Importing files

**Problem.** Dumps load at 2 to 7 MB/s. [Table files](ingestion.md) are faster, but must be sorted, and nothing on a node checks their keys.

## Design

The command locks the tables, converts each record with the code of `INSERT` (`RowConverter`), and sorts rows and index entries by table, shard and key in compressed runs on its own disk.
Each shard's merge finds duplicates as adjacent equal keys. A foreign key adds an entry that sorts just after its parent's, so the same merge finds orphans. Every entry carries its file and line.

| Question | Choice | Rejected, by reasoning |
|---|---|---|
| Sorting | Runs of zstd blocks, merged once | A local RocksDB, whose compactions rewrite the data, and whose equal keys overwrite the duplicates that must be named |
| One large CSV file | Threads take turns to parse a chunk, and convert in parallel | Splitting at byte offsets, which cannot know whether a line break is quoted |
| Libraries | FastCSV and Hardwood | parquet-java, which needs Hadoop |
| Ambiguous values, such as `01/02/2030`, `1.000` for an integer, or an unquoted `NULL` | An error that names the option | Guessing, and `INSERT`'s own reading of them |
| Resuming | The runs on disk, and each shard's record of its parts | Converting again, since defaults such as `UUID()` would differ from those of the loaded parts |

## Measured

- 326 MB of CSV in three files, 1,800,000 rows with one secondary index, into 12 shards: 28.8 s, or 11 MB/s, in one run with a profiler. The cluster's nine processes and the command shared three cores. Reading and sorting took 7.7 s, and the command 32 CPU seconds in all. `benchmarks/backup_rate.py --import-format csv` measures it.
- Beside `bench --read-rate 500` on the same three cores and 6 shards, for 15 s each, the point reads' p99 was 35 and 39 ms during that import, and 9 and 6 ms without it (35 ms in the first run, on cold processes). The p50 rose from about 1 ms to 2.2 and 3.5 ms. No read failed.
- A cluster of 1750bcff refused the import for its version, also after a restart with the new build. After `finalize-upgrade` it took it, and all three routers counted the rows at once.
- Of 74 variants of one CSV file as spreadsheets and people save it, 38 gave the same rows, 26 were refused, and 9 had other values on purpose, which were stored as typed. In one, every field was quoted, and its `""` became empty text instead of NULL. That is PostgreSQL's rule, and exports need it.

## LOAD DATA

The router receives the whole file, and then runs one `INSERT` whose rows come from it. Atomicity, repetition after a conflict, rights, generated ids and the binlog therefore need no new rule.
Streaming it in batches would need a transaction across them that the router cannot repeat, and a transaction's size is limited to about as much anyway. Rows are converted 1,024 at a time, between other connections' work.

`LoadDataIT` compares random files with MySQL 8.4, which showed that MySQL drops the excess fields of an unterminated last line without a warning. These differences remain:

- MySQL repeats warning 1263 for a missing field if the previous line had NULL there, and warns about a NULL that `SET` then replaces.
- Cutting a line break from the end of a `VARCHAR` is a note in MySQL and a warning here, as in `INSERT`.

On the same three cores, files of 18 and 54 MB took 9.8 and 15.1 s on a new cluster.

## What remains

- The goal that an import at most doubles the read p99 is missed on three cores, and not measured on more. Nothing limits its rate by the readers' latency.
- One host does all the work, and needs disk space for all of it.
- The tables must be empty.
