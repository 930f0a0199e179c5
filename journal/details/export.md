# Exports and named cuts

## Options

| Option | Default | Meaning |
|---|---|---|
| `--where [TABLE:]CONDITION` | none | A SQL condition; several must all hold. `NOW()` is the manifest's `start_time`: the start of the export, or the time of its `--cut`. A row's `CURRENT_TIMESTAMP` precedes its commit, so let the ranges of an incremental job overlap |
| `--token TOKEN` | | The cut covers this position token. It always covers every write acknowledged before the export started |
| `--file-size SIZE` | `256MB` | The row data read for one file, and so the most that a crash repeats for a shard |

Nodes apply the columns and the filter. A filter on a prefix of the primary key or of an index, global ones included, reads only that range; with several, it uses
one. Row data is the stored size of the rows read, which is close to their size as CSV, plus 512 bytes for each lookup by key. Views cannot be exported.

At the default rate, 3 TB on 256 shards take 98 minutes. The rate is per shard, so a shard of 12 GB takes that long in a cluster of any
size. At any limited rate, pages [yield to foreground requests](resilience.md#background-work), so a busy cluster takes longer.
A replica that is behind in applying its log refuses them, and while all do, the export slows to one page a second. `--rate unlimited` does not yield. [Performance](../earlier-figures.md#export) has measured rates.

## Output

Files are created with mode 600 and directories with 700; use `chmod` to share them. A table's directory name is URL-encoded, including dots; above 255 bytes it is truncated and ends with `~` and a hash. The manifest has the cut's `token`, each shard's `log_index`, and for each table its
`columns`, `filter`, `row_count` and `files`, each with `path`, `shard`, `row_count`, `byte_count` and `sha256`.

Parquet files use the format's delta encodings for integers and for string lengths, and have minimum and maximum statistics. DuckDB and PyArrow read them.

## Failures

Before its first read, an export retains its cut durably on one replica in each site. While a site is down or lags, it uses all current replicas
of the others. Every shard needs current replicas in two sites; the export waits up to `--timeout` for that. A primary serves no export, even if it holds the cut.

| Event | Result |
|---|---|
| A replica or a site is lost, or the replica becomes primary | The export continues at the same key on another replica |
| A holder loses its disk or is corrupted, or a site was down at the start | The cut is [copied](#lost-holders) to a replica in that site |
| All holders of a shard's cut lose their disks before such a copy is complete | The export fails and must be started anew |
| A table or its indexes change, or it is dropped | No effect: the cut has its own catalog |
| A router is lost | No effect |
| Nodes restart | They still hold the cut, and serve it once they have caught up with a primary. Its lease starts again. A node drops a cut that its peers know to be released |
| The export crashes, is stopped or times out | The same command with `--resume` continues after each shard's last complete file |
| The output directory is moved, deleted or replaced | The export fails at the end of its current file, and changes nothing at that path. `--resume` continues it in the moved directory |
| The output disk is full | The export fails and writes no manifest. Free space, and run it with `--resume` |
| A shard has a forced recovery | Its replicas release the earlier cuts, and copy none of them. An earlier export fails and writes no manifest, even if it had finished that shard |
| The export reaches no quorum of a shard: three [verified](replication.md) replicas, or all five | It cannot rule out a forced recovery, so it waits up to `--timeout` before it writes the manifest. After that, run it with `--resume` |
| The lease expires, or the cut is released | The export fails, names the cause and writes no manifest |
| The cut exceeds its disk budget, or the free disk space, on a replica | That replica releases it. When all of a shard's have, the export fails as above |

A resumed export must have the same database, tables, columns, filters, format, token and named cuts. Its rate, site and worker count may change.

### Lost holders

The replicas that hold a cut check each other once a second, or every 5 s for a named cut. When a reachable site has none, a replica there copies the whole shard, as of the
cut, from the others. `cellgate cuts list` counts it under `COPIES`, and under `DURABLE` once it is complete.

| Aspect | Behaviour |
|---|---|
| Rate | As for the [copy of a replica](replication.md#copying-a-replica) |
| Source | A holder in the same site, else any; a primary only if no follower holds the cut. When one stays away for 30 s, the copy starts again from another |
| Damage | The receiver checks each block, and a restarted holder that it has the last write. A corrupted holder releases its cut and is replaced |
| Disk | A received cut shares few files or none, and the rest counts against `--disk-budget`. A replica refuses one that exceeds the budget or half of its free space |
| The receiver restarts | The copy resumes |
| The missing holder returns | An unfinished copy is deleted within 30 s |
| The export is stopped | Copying goes on until the lease expires. A holder that restarts meanwhile takes part again after `--resume` |

## Several workers

Run the same command N times, with `--worker-count N` and `--worker-index` 0 to N − 1. Worker I exports the shards whose number modulo N is I.
Worker 0 retains the cut, and the last one to finish writes the manifest. Workers on several machines need one output directory on a shared
file system with POSIX locks. To take over from a failed worker, run it again with `--resume`; shards that a live process holds are skipped.

The export starts when worker 0 does, and each worker prints that time. Another worker's first run joins it at any time within the lease.
A second run of any worker needs `--resume`. After such a refusal, every worker without `--resume` that started after the cut was retained fails too: at its start, or instead of writing the manifest.

## Retained snapshots

A retained snapshot is a RocksDB checkpoint: hard links to the shard's files, plus the changes that were in memory. It holds no row versions in
memory and shares a small cache with the node's other checkpoints. It retains only the files that compaction has since replaced, so at most the shard's size at the cut.

`START TRANSACTION WITH CONSISTENT SNAPSHOT` retains its cut in the same way, on one replica of each shard in each site, with a 30 s lease that
the router renews. It waits up to 1 s for a second site; if only one could retain a shard, its holder copies it to the others as an export's does. Such a cut becomes a checkpoint after 5 s, on one replica of a node at a time. If the disk is full, or its turn has not come within 30 s,
it stays in memory, where it does not survive a restart, and every later write of its shard counts against its disk budget of 32 GB. Other lost holders are not replaced. A statement fails with error 9006 if the cut is gone, if its router has seen a forced recovery of the shard, or if for 3 s its holders are unreachable or have not caught up after a restart.

A scan that runs for over 1 s retains its cut too, without a checkpoint: it reads the history, and then a RocksDB snapshot. That does not survive a restart, and
is released once the shard's later writes exceed 32 GB or the free disk space.

| Kind | Quota on a replica | Beyond it |
|---|---|---|
| Exports; named cuts; such transactions | 64 cuts each, and 1/16 of the node's heap for those in memory | They are refused |
| Scans | 1,024 cuts | A scan fails with error 9001 once its cut leaves the 7 s of history |

One account may take three quarters of a quota. `cuts list` names the user, the connection id and the router's site.

## Named cuts

| Option of `cuts create NAME` | Default | Meaning |
|---|---|---|
| `--at-token TOKEN` | | Exactly the token's cut, which replicas keep for about 7 s. Without it, the cut has every write acknowledged before the command |
| `--lease` | `48h` | How long the cut lasts. It cannot be extended |
| `--disk-budget SIZE` | `32GB` | The disk space that it may retain on each replica |
| `--timeout` | `2m` | How long to wait until every shard has current replicas in two sites |

A name has 1 to 64 letters, digits, `_`, `.`, `:` or `-`, is case-sensitive, and can be used again after its release. A replica holds at most 64 named cuts.
Creating and releasing need the operator's credentials. Any account can read a cut, with the grants that it has now.

### Reading with SQL

After `SET read_cut = 'tuesday'`, every statement sees that cut's rows, tables and views, whatever `read_mode` and `max_staleness` are. Writes and locking
reads are error 1792 until `SET read_cut = ''`. It cannot be set inside a transaction. It can be an [account's default](../../docs/sessions.md).

Workers can split a table by shard or by key range. Each reads only its own rows from disk.

```java
String url = "jdbc:mysql://router:15306/app?sessionVariables=read_cut='tuesday'";
try (Connection connection = DriverManager.getConnection(url, user, password);
    Statement statement = connection.createStatement()) {
  // Worker 0 to 7 of 256 shards. Or leave this out, and add: WHERE id >= ... AND id < ...
  statement.execute("SET read_shards = '%d-%d'".formatted(32 * worker, 32 * worker + 31));
  statement.setFetchSize(Integer.MIN_VALUE); // Streams the rows.
  try (ResultSet rows = statement.executeQuery("SELECT * FROM orders")) {
    while (rows.next()) { /* ... */ }
  }
}
```

`read_shards` takes numbers and ranges, such as `'0-31,40'`. It applies to a `SELECT` from one table, with any filter, grouping or order. A join,
subquery or other query that needs more is error 1235, as is a read without `read_cut`. Clearing `read_cut` clears it too.

Error 9006 says why a cut cannot be read: it is unknown, was released, its lease expired, it exceeded its disk budget, its holders stayed unreachable for
3 s, or it is older than the connection's `position_token`.

### Incremental exports

`export --cut NEW --since OLD` writes the rows that differ between two named cuts, with one more column. All other [options](../../docs/export.md) apply.

| `_change` | The row has | With `--where`, also |
|---|---|---|
| `insert` | Its values at `NEW` | A row that has come to match |
| `update` | Its values at `NEW`; an exported column differs | |
| `delete` | Its values at `OLD` | A row that no longer matches |

A changed primary key is a `delete` and an `insert`. The manifest names `cut`, `since` and each table's `primary_key`. In DuckDB, this equals the full export of `NEW`:

```sql
CREATE VIEW changes AS FROM '/data/changes/orders/*.parquet';
FROM '/data/monday/orders/*.parquet' ANTI JOIN changes USING (id)
UNION ALL SELECT * EXCLUDE (_change) FROM changes WHERE _change <> 'delete';
```

`--since` refuses a table that has no primary key, or was created, renamed or truncated between the cuts; a column that was added or changed between them;
`--columns` without the primary key; and `NOW()` in a filter. Export such a table in full once.

While a replica holds a named cut, it records the keys that are written, so the export reads only those rows, at both cuts. A replica whose state was
rebuilt since `OLD`, or that received either cut from another holder, compares all rows instead. Some follower of each shard must hold both cuts; if none does, the export waits while the holders copy one.

### Failures and disk space

A named cut is [held as an export's is](export.md#failures): on one replica of each shard in each site, and copied again when a holder is lost. So it
outlasts a site loss, a rolling restart and DDL. A restarted holder learns the rest of the lease from the others; if all restart at once, the downtime does not count. A holder that missed the release learns of it from its shard's log.

A [move](deployment.md#the-controller) copies a holder's cuts to its replacement first, so they stay readable. If the last holder of a cut is replaced while it is down, reads get error 9006
until it has returned and the cut has been copied.

On a holder, a cut retains the files that compaction has since replaced, at most the shard's size at the cut, and one record for each key written since.
`cuts list` shows the largest sum. A holder releases a cut that exceeds its disk budget, or when the cuts on its node retain more than the disk has left.
It checks that every 5 s, so a cut gives way before writes find the disk full.

A cut that is not being read needs no file descriptors.

`benchmarks/named_cuts.py` measures the creation, full against incremental exports, and an export beside the [mix](benchmark.md), and checks the answers.
