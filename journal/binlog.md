# A binlog without files

## Problem

The only feed of changes was the incremental export: a round took 8 to 15 s, hid intermediate values, and stopped at `ADD COLUMN`. Nobody could go back to MySQL without a stop.
The [change stream](change-stream.md) already has whole transactions in commit order. It lacked before images, DDL, numbers for its transactions, and MySQL's protocol.

## Decisions

Only the chosen options were built. Figures marked *prototype* come from a proxy that served synthetic events, and from the real decoder with a rough encoder.

| Question | Choice | Rejected |
|---|---|---|
| Where events are stored | Nowhere. Each consumer's router encodes them from the shards' logs | Files on one router or in one shard need their own replication and failover, and write every change again |
| GTIDs | A transaction's rank in commit order, under one UUID | Positions as numbers make sets with an interval for each transaction, and Debezium serializes the whole set each time. A UUID for each shard makes that set 13 KB. A sequencer is a central service |
| Finding a GTID or offset | A checkpoint for each file of 10 s, from which a router encodes and skips | An index of every transaction is as large as a file |
| Before images | In the commit's log entry, as the bytes between the prefix and suffix that they share with the new value | A replica's history lasts 7 s. Whole images double an update's entry |
| How a primary knows that it needs them | A flag in the table guard, which every program already checks. Enabling raises all table versions, so no transaction without images commits later | Reading the setting on the node costs a lookup in each transaction while the binlog is off |
| When it reads them | At a key's first write, under its lock | At the commit, where a read cannot wait for the disk |
| DDL | Statements derived from the two catalogs, when the change commits | The client's text: see below |
| Who stores checkpoints | Any router that sees the head unchanged for 25 s takes over, by compare-and-set | A named lock adds leases and fencing, which are not needed, since all routers compute the same checkpoints |
| A break in the history | A new UUID, whose number 1 is purged, and which is part of the file names | An incident event: Debezium only logs it |

**DDL is derived.** The client's text can name temporary tables, use `IF NOT EXISTS` where MySQL has none, depend on session settings, or not be UTF-8. A rolled-back dump load has no text at all, and a job completes on another router.
Each was a special case. Columns, indexes and tables have stable ids, so `SchemaDifference` covers them all with the printer of `SHOW CREATE TABLE`.
The statements are stored in the catalog transaction, so a later release's printer cannot move an offset. The price: a change of constraints is up to three statements, and a replica rebuilds a prefix index whose column was renamed.

**Row order.** The log has net changes in key order. In the prototype a replica stopped with 1452 unless events disabled foreign key checks, and with 1062 when two updates swapped a unique value.
So events are deletes, updates and then inserts, and an update that takes another updated row's value is split.

**Parallel replicas.** `last_committed` is the last transaction of the file that wrote one of the same keys, index entries included, in a table of 65,536 hashes. Transactions on a table without a key are serial, since a replica finds its rows by value.

**The read lock.** Debezium and `mysqldump` take `FLUSH TABLES WITH READ LOCK` only to make a snapshot and a position agree. Here it opens the snapshot, and later `BEGIN`s keep that one. A real lock would stop 256 shards for each dump.

**Times.** An event's time is its position plus an offset that each checkpoint stores. The offset changes only when it is over 100 ms wrong, as after a stop of the whole cluster. Routers then differ in the times of one file, and in no offset.

## Format

`BinlogEncoder.FORMAT_VERSION` is in every checkpoint. `binlog/src/test/resources/format-1.txt` has the bytes of each event and column type, and `mysqlbinlog` 8.4 decoded them to the expected rows.

## Measurements

All processes, and the load, shared three cores of a busy machine, with 40 ms between sites. During the catch-up and delay runs, an idle cluster of 16 shards that an earlier run had left was on the same cores.

**Catch-up.** 120,047 single-row inserts and updates on four shards, 51 MB of events, read four times by `benchmarks/binlog_consumer.py`:

| Run | Transactions a second | Router CPU for each |
|---|---|---|
| 1 | 67,474 | 15 µs |
| 2 | 118,663 | 8 µs |
| 3 | 111,058 | 8 µs |
| 4 | 99,965 | 10 µs |

The prototype's decoder and encoder took 3 to 4 µs, without polling or sockets. A dump reads a batch and then encodes it, so overlapping the two is the next step. The log was a minute old, and so not in the archive.

**Delay**, from a commit's position to the consumer's socket, while that load ran at 2,505 transactions a second and saturated the cores: p50 147 ms, p99 1,309 ms, at most 1,663 ms. That misses the goal of 1 s; the cause of the tail was not separated from the saturation. 25,000 writes a second were not run.

**Cost to the mix**: `benchmarks/measure-binlog 16 --buyers 50000 --read-rate 2500`, 12 s for each run, gave 1,112 and 1,141 reads per CPU second with the binlog off, and 1,076 and 1,167 with it on.
The servers used over two of the three cores and were still getting faster from run to run, so this cannot show the goal of 3%. The script's first version loaded the data again before each run, by table files when off and by `INSERT` when on.

## Checked by hand, once

| Trial | Result |
|---|---|
| A cluster of 1750bcff with one site restarted on this build | `binlog enable`, replication grants, `super_read_only` and the GTID functions were refused with 1235. Writes and DDL worked through both releases. After the other sites and `finalize-upgrade`, the binlog started |
| Three nodes added and two removed, which moved six replicas, beside 944 inserts | One `mysqlbinlog --stop-never` got exactly 944 |
| `import --skip-binlog` | That consumer got 1236, and a new UUID began |
| The router that stores checkpoints stopped | Another had taken over 32 s later |
| Two sites lost, and a forced recovery | The consumer was disconnected with its router, its file was then unknown (1236), and a new UUID began |

No test repeats these. A restore into a cluster whose binlog is on has only a unit test of the encoder.

**Debezium** first seemed to hang after its router was killed. Its client treats the end of the connection as a stop, and only its keep-alive thread reconnects, after a minute or more. The manual shortens that interval.
`DebeziumIT` stops it only while it is idle, because it promises each change at least once when it is interrupted.

## Not covered

- `CREATE TABLE ... SELECT` fills a hidden table and then names it, so its rows precede its definition. It is refused while the binlog is on. Logging the table from its start would show consumers a table that can still fail, under a name that another statement can take.
- Disks that are all restored from snapshots also restore the checkpoints. A consumer that is ahead gets 1236 only until the cluster has as many transactions again, as with MySQL.
- `gtid_purged` follows the retention, and not what the nodes' disk limits or moves have removed. A consumer there gets 1236 from the stream.

## Tests changed

`ParserTest.refusesUnsupportedConstructs` had `SHOW MASTER STATUS` and `FLUSH TABLES WITH READ LOCK`, and now has their nearest unsupported forms. `ProgramBoundsTest` lists the two checkpoint programs, whose keys are in their arguments.
`NextRelease` edits a line of `Account` that the replication privileges replaced, which broke `RollingUpgradeIT` until it named the new line.

## An empty `gtid_executed` after enabling

`BinlogIT` failed in one of three full runs: a replica skipped to `@@gtid_executed`, and still lacked the new UUID's first number. By reading, the router's cached catalog still said that the binlog was disabled, and it then answers with an empty set.
`binlog enable` had waited for only one router. It now waits until all have confirmed the catalog, for at most 6 s. A router that stays cut off for longer can still report the empty set; a consumer that uses it gets error 1236.
