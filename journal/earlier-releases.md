# Earlier releases

This is every change of the releases b02c3719 and 8202c94, with its upgrade or repair step. [CHANGELOG.md](../CHANGELOG.md) has the steps that most users need.

## Release b02c3719

The protocol between processes has version 5, and a process refuses a peer of another version. Upgrade: stop all nodes, routers and exports,
and start the new release; there is no downgrade.

### Recovery and disks

- A replica is rebuilt only if its own files are missing, corrupted or return EIO. A shortage of descriptors, a missing permission or an error of another
  file no longer discards a replica or a retained snapshot: a query gets 9002 and fails over, or the node exits. If an earlier release erased all replicas of
  a shard this way, `damaged` holds the flushed rows; copy it before anything else.
- EIO in a flush or compaction, or a missing table file, affects that replica alone. EIO is recognized in any locale.
- EIO rebuilds a replica only while three other replicas of its shard run with data. Otherwise it keeps its data and opens it again, so an outage of shared storage empties no shard. Until three others run with data, it is primary only if no other replica can be.
  `cluster status --json` gains `empty_disk` in a replica's `replication`.
- EIO below `state` no longer ends a running node, and is not taken for a missing `OWNER` file, a conflict or a full disk. The node or replica tries again every second, so alert on its status, not on its exit.
  A replica that reopens without its node stays verified, so its shard can elect a primary while a site is down.
- `force-recovery` elects no log that is older than the newest one that it lists, and waits while that replica is unreachable. An acceptance that starts no election within 55 s ends. The command prints `LAST TERM`, and the JSON status has `last_term`.
- `force-recovery` names the one log from which a shard continues. It changes nothing if that log may lack commits of another running replica, as after a restore from the wrong backup or two forced recoveries on different replicas; [choose a history](../docs/site-loss-runbook.md#a-shard-has-no-quorum) first.
- A router that has seen a forced recovery uses no replica that missed it. Restart the routers after restoring a whole shard from backups that precede one.
- After a restore of a whole shard, a node that is restored from a later backup no longer wins the election and stops or erases the other replicas. Votes carry the voter's last commit.
- Routers that keep running through a restore of all nodes no longer generate duplicate `AUTO_INCREMENT` values. A restart of the counter's primary now leaves a gap in the values.
- A `READ ONLY` transaction that stays open through a restore of all nodes gets 9001 instead of the restored rows.
- Routers that keep running through a restore of all nodes discard their cached rows, and an open `REPEATABLE READ` transaction on primaries gets 1213 instead of the restored rows. It also gets 1213 from a primary that was rebooted or rebuilt after its snapshot.
- Nodes that return with an earlier forced recovery, which a later one has abandoned, do not replace the history of three verified replicas. They can stop with `CONFLICT`.
- A node that returns after a forced recovery rebuilds only its replicas of that shard. Do not empty its data directory.
- A replica that contradicts a reverted majority [stops and keeps its data](../docs/site-loss-runbook.md#a-replica-contradicts-its-primary).
  It also does so after a restart, before a snapshot, if the majority has used a term twice, and if a reverted primary continues its term. For that the log has format 3, which continues a log of format 2 with no conversion.
- A primary keeps its log for a silent follower for 1.5 s instead of 0.5 s, so a short outage needs no snapshot.
- Each engine gets a file `OWNER` at its next start. A node refuses to start with another cluster's or shard's engine, or if it has several replicas, a log and no engine.
  It also refuses an engine without `OWNER` whose last entry its log lacks. Upgrade: if that is the node's own engine, as after a kill during a state transfer, move it away.
- `move-primary` does not hand the role to a replica that is behind in applying.
- A follower with a full disk no longer makes primaries keep log until their own disks are full.
- With two sites cut from each other, a primary moves to the site that reaches both, after about 6 s.
- New data directories are synced into their parents.

### Node identity, upgrades and exports

- [Upgrade](../docs/deployment.md#upgrade) has the steps. The first start of this release is unverified, so it needs all five replicas of each shard.
- A process stores the address of each replaced process, and the host of each node that shares a shard with it, and keeps them when its topology file is older or edited.
  Nodes that differ in these refuse each other. `replace-node` refuses a file that lacks an earlier replacement, and exits with 1 if a running process does not store the address.
  Upgrade: give all hosts the same file, and change a node's host only by `replace-node`. If a node was replaced twice from different files, stop both new machines and
  [replace it again](../docs/site-loss-runbook.md#replace-a-node). Reconcile the writes since then, and since any restart with a file that lacked a replacement, with the application's records.
- A node that starts with an empty or restored directory, or after a reboot, is a new instance, and its peers refuse the earlier ones. A hung machine that resumes after its node was rebuilt at the same address stops,
  instead of voting. Nodes store `instances.json` and `DATA_DIR/ID.instance`. Upgrade: stop any such old machine first, and reconcile the writes since the rebuild if it ran meanwhile.
  A new instance replicates only once a peer has reached it at the node's address.
- The runbook and `force-recovery` require that the old machines of rebuilt or replaced nodes are off before a forced recovery. Otherwise they can be part of a second quorum.
- `identity.json` and `addresses.json` have version 2, with a checksum. A node whose `addresses.json` is missing or corrupted starts unverified. `cluster status --json` gains `process.replacements`.
- `cluster down` and `cluster start` fail if a running process of another cluster has the data directory.
- A message that cannot be decoded closes its connection, with a log line, instead of stopping the process.
- Arguments and `CELLGATE_PASSWORD` are UTF-8 in every locale, and anything else is refused. Upgrade: repeat each export whose `manifest.json` has U+FFFD in a filter,
  and set a root password again if it is not ASCII and was given under the C locale.
- A retained snapshot whose RocksDB MANIFEST has lost its end is deleted at a restart, instead of being exported with older rows.
  Upgrade: repeat an export or dump during which a holder with a damaged disk restarted. A snapshot of an earlier release is deleted if its MANIFEST lacks one of its table files.
- A table whose URL-encoded name exceeds 255 bytes is exported to a directory with a truncated name and a hash.
- `certificates` refuses a `ca.key` that every user can read. Two spellings of one IP address count as one host. Upgrade: run `chmod 600` on the key, and `topology check`.
- Idle HTTP connections and the status page no longer delay `/health`, `/ready` or `/metrics`.
- `cluster drain` does not count a replica that reports a problem, and two simultaneous drains cannot leave a shard without a quorum. A refusal takes 5 s.
- A host name that does not resolve delays no other, and a process uses a name's last address while its look-up fails.
- In a deployment, an injected fault outlasts a restart, and a `fault` command exits with 1 if a process does not answer.
- An export's `start_time`, which is `NOW()` in its filters, precedes its cut. Upgrade: an incremental job that continued from an earlier `start_time` may lack the rows of the seconds before it; export them again.
- `export --resume` of an export of 711bf83 no longer leaves a file with repeated rows. Upgrade: delete the data files that such an export's manifest does not list.
- `export --resume` of a complete export fails if a file is missing or has another size, and otherwise says that it was already complete. `export --site` returns to its site when that can serve again.
- `cluster down` also stops a replaced process on its old machine.
- `certificates` refuses a `ca.key` that does not belong to `ca.crt`, and replaces certificates that have expired or are of another authority. A process refuses to start with the key of another certificate.
- `cluster drain` and `undrain` exit with 1 if a selected process does not answer. Upgrade: select the running processes while one is down.
- A holder that was down when an export ended releases its cut after the restart, and no longer fails `cluster drain`.
- The processes of `cluster start` and `cluster up` leave the caller's process group, so Ctrl-C in the same script does not stop them.
- Behind NAT, `cluster create`, `start` and `down` work with `--host`.
- `verify` writes to every shard about every 5 s. On hundreds of shards it no longer reports an outage of a shard that it did not write to, or takes minutes to start.
  Its history has format 4, and it still checks one of format 3.
- A certificate whose key is not RSA, P-256 or P-384 is refused at start.
- A retained snapshot stores its recovery epoch, in version 4 of its description. A restart keeps a cut that is later than a forced recovery, and an earlier cut is no longer copied to recovered replicas.
  Upgrade: repeat an export or dump that began before a forced recovery and ended after it. On a shard that ever had one, the upgrade can release an unfinished export's cut.
- An export fails if a shard had a forced recovery after its cut. It writes its manifest only while it reaches three verified replicas of every shard, or all five.
  `job.json` has version 2; a job of version 1 still resumes. `cluster status --json` gains `recovery_epoch` in `frozen_cuts`.
- A restarted replica serves its retained snapshots only once it has caught up with a primary. If no other holder serves, an export waits, and a long snapshot gets 9006 after 3 s.
- An export fails if its directory is moved, deleted or replaced. Upgrade: repeat an export during which an earlier one to the same path still ran.
- `export` names a complete export whose `.work` was deleted, instead of reporting that the directory is not empty.
- Any export worker needs `--resume` for its second run, or to join an export after another worker was refused for lacking it. Each prints the export's start time.
- `cluster down` also stops a process whose data directory was moved or deleted, if its command line has this cluster's id. If it has none, the command fails and names the pid.
- `certificates` also replaces a certificate whose key is missing or is that of another certificate. Upgrade: keep each `HOST.key` on the operator's machine too.
  Without `--renew`, it keeps a replaced key as `NAME.key.old-N`, and exits with 1 if it cannot load the key of a valid certificate.
- The summaries of `cluster status` and the status page count only primaries that report no problem. The last line now says "have a primary that can serve".
- A new [alert](../docs/monitoring.md#alerts) reports a router at its connection limit. Upgrade: add it to your rules.
- Root cannot start a process whose lock file or markers belong to another user, or change that user's cluster with `cluster up`, `create`, `replace-node`, `fault` or `certificates`.
- A refused start as root leaves no directory in `/dev/shm`. If an earlier release did, delete the one that the error names.

### Commits and schema changes

- A locking statement or write in an open transaction uses the table that the last returned DDL statement left, through every router.
- A transaction with writes or locks gets 1213 at `COMMIT` after DDL on any table that it used, on any shard. Before, it could commit into a renamed or truncated table.
- `ALTER TABLE ... AUTO_INCREMENT` always scans for the highest id, and no longer makes routers repeat ids. Upgrade: the first insert into each `AUTO_INCREMENT` table, or table without a
  primary key, that an earlier release created or reset runs that scan once, which repairs a counter that is too low. It reads every row unless an index starts with the column. Ids that were already
  repeated stay: find them with `SELECT id FROM t GROUP BY id HAVING COUNT(*) > 1`.
- `ON DUPLICATE KEY UPDATE id = VALUES(id)` no longer gives one generated id to two rows, or generates an id that a row before its first generated id assigned. The same query finds existing ones.
- As in MySQL, ids that an `UPDATE` assigned before it failed raise the next generated id.
- After a forced recovery, the other shards agree on the outcome of every undecided transaction. On the recovered shard, a cross-shard commit that a later failover
  interrupts for over 5 s gets 9004 instead of 1213.
- While a primary cannot commit, as when three replicas' disks are full, statements get 9003 after 5 s, and a logged commit gets 9004 after 15 s at most. Before, they waited for 50 s, or without end.
- The other clauses of an `ALTER TABLE` that adds an index take effect when its build ends, and not at all if it fails. The error is the build's own, no longer 9004.
- An index that lost entries in a forced recovery stays in `SHOW CREATE TABLE`, dumps, `TRUNCATE` and `CREATE TABLE ... LIKE`, and routers repeat the rebuild of a unique one. Upgrade: if one of
  these ran during such a rebuild, compare the table's keys with the application's schema.
- `ADD KEY` replaces such an index only with an equal one, which stays if its build fails. Upgrade: make the same comparison if `ADD KEY` ran on such a table.
- An autocommit `SELECT` on a primary never gets 9004, and ends at its timeout or `KILL QUERY`.
- An open transaction that has written a duplicate during a unique index build no longer blocks other DDL and account statements.
- An insert that waits for another statement's `AUTO_INCREMENT` reservation no longer gets that statement's 1412 after an `ALTER TABLE`.
- An insert gets 1467 if another router has reserved the last `AUTO_INCREMENT` value. Before, it never returned.
- An index build has at most 4,096 open transactions plus five per shard; one for each locked row could exhaust the heap of a router. With more than four shards, a build beside repeated locks on the whole table takes longer.
- A plain autocommit `SELECT` on primaries gets 9001 instead of 1205 if a row stays in doubt.

### Errors, sessions and dumps

- For MySQL Connector/J, a result that follows a write in its transaction is stored before it is sent. Its first row arrives later, and a large one can get 1114 or 9002. Upgrade: run large scans before the first write.
- A driver could commit half a transaction, or apply part of it twice, after a refusal in `PREPARE`, in a JDBC batch, in a partly read result or during a query
  timeout. Repair: the cluster has no record of these cases, so check the application's invariants for transactions that ran during faults or overload.
- In a read-write transaction, 9001 to 9003 arrive as 1213, with the cause in the message. `sql_errors_total`, `bench` and `verify` count the cause.
  Upgrade: retry on 1213 wherever you retried on those codes.
- After a rollback, `COMMIT` gets 1213 unless `ROLLBACK` or `BEGIN` came first. Upgrade: call `rollback()` after every error, as in the manual's
  [retry loops](../docs/clients.md#errors-and-retries). The earlier rule applied a transaction's first half twice after error 1205 with Connector/J.
- After a rollback, or a failed `BEGIN`, `START TRANSACTION` or `COMMIT AND CHAIN`, every client's autocommit reads and writes of tables are [refused](../docs/clients.md#errors-and-retries) until it ends the transaction.
  Meanwhile their `PREPARE` is refused too, `ROLLBACK TO SAVEPOINT` gets OK instead of 1305, and `BEGIN` after it gets 1213.
  TypeORM, MariaDB's Node connector and the `mariadb` shell's `source` could commit half a transaction after 1213. Upgrade: send `ROLLBACK` after every error. Repair: check the invariants of such applications.
- `SHOW WARNINGS` ends with a row of code 9002, instead of failing, if any memory budget refuses its rows. It opens no cursor.
- A prepared statement forgets the types of earlier parameters when one of its tables changes.
  An `ALTER TABLE` that only restates a column or an option counts as a change, so open transactions on that table can get 1412 or 1213.
- A transaction that has only read no longer gets 1213 because its first `SELECT` failed.
- A refused `PREPARE`, `USE`, `SHOW` or query of `information_schema` keeps the open transaction, and has SQLSTATE HY000. The limit on open transactions
  refuses the first statement instead of `BEGIN`.
- A dump fails with 9006 after any refusal, and with 1142 without rights. It could exit with 0 and lack tables, mix two cuts, or lose the next
  `AUTO_INCREMENT` value of a table that was truncated, dropped or altered meanwhile. Repair: take new dumps.
- A dump of MySQL with histograms loads. Of `mysqldump`'s options, [several fail](../docs/sql.md#dumps), unlike the previous release's entry says.
- `@@position_token` beside a table is error 1568, unless the read-only transaction has its cut; it did not cover those rows. Upgrade: select it in the next statement.
  The OK packet of `COMMIT` and of an autocommit write always carries the token.
- `SHOW CUT` follows `read_mode` and `max_staleness`. `AND CHAIN` keeps `READ ONLY` after a consistent snapshot. A user variable stores a date or time as a string,
  a `FLOAT` as a `DOUBLE`, and a hexadecimal literal as bytes.
- After `REVOKE` of write rights, an open connection's reads on primaries get 1142. `USE` accepts any name from an account without rights.
- `SAVEPOINT` succeeds in a rolled-back transaction, and the next read, write or `COMMIT` gets 1213. Its error let later writes commit, such as TypeORM's nested transactions. Savepoint names ignore accents, as in MySQL.
- A login that cannot check its account or database gets 1053 instead of 9001 to 9003, which Connector/J's failover could throw from `commit()`. Repair: look for
  transactions that were applied twice around a failover. If no replica answers, `USE` accepts a database of the router's cached catalog.
- `KILL QUERY` ends `PREPARE`, `USE` and `SHOW CUT`.
- `KILL QUERY` also skips the later statements of its command. It and the statement timeouts end waits for the catalog and for `AUTO_INCREMENT` values.
  If a shard does not stop the statement within 2 s, the whole transaction is rolled back, which the previous release's entry omits.
- `COM_QUIT` and `wait_timeout` no longer cut off the end of an unread result.
- After an implicit commit, errors 1205, 1317, 1412 and the other transient errors become 9007 too. An application that retried its transaction after such an error of a DDL statement has applied it twice.
- `KILL` reaches the connections of every router, so drivers' query timeouts work behind a load balancer. It gets 9004 if the connection's router does not answer. A write for which Connector/J threw 1094 may have committed.

### SQL and prepared statements

- `PREPARE` reports the type and sign of each parameter, so mysql2 sends integers as integers and Connector/J sends a `BIGINT UNSIGNED` as unsigned. Repair: check rows that
  mysql2's `execute()` wrote or matched with ids above 2^53 or integer arithmetic, and rows that Connector/J's server-side statements matched with ids of 2^63 or more.
- A prepared statement no longer takes its parameters' collation or type from another connection, or rounds an exact parameter after an execution with a `DOUBLE`.
  The parameters of `SET` have derived types. A fractional `LIMIT` parameter is error 1210.
- A binary `DATETIME` parameter keeps its time zone offset. Repair: values sent with one are stored as if they were UTC.
- These now give MySQL's results: `LIKE` with emoji in `utf8mb4_unicode_ci`; `ORDER BY TRUE`; a position after `@from` or `@limit`; `DEFAULT` for a column without one; the order of unique
  keys after `TRUNCATE` and `CREATE TABLE ... LIKE`; text compared with a `TIME` column, which is rounded to its digits; an `ENUM` in a mixed `CASE` or `IN`; `FIELD` of a parameter;
  and the warnings of operands after a `NULL`.
- These also give MySQL's results: `LOCATE` and `INSTR` before a multibyte character; the ids after an explicit one that `INSERT IGNORE` or an upsert skips; the type of `FLOOR` and `CEILING`
  of 17 or 18 digits; a constant in `GROUP BY`; a time parameter in `CAST(? AS CHAR)`. Text with a `T` between date and time is error 1292 for a `TIME` column.
- A `TIME` column is compared as text with a string that depends on a variable, on a parameter inside a function or on the current time, except in an index lookup of a `SELECT`, as in MySQL. Upgrade: write `CAST(@v AS TIME(6))`.
- `NULLIF` of a date, read as a number, no longer gives only the year if the connection's collation is not the default.
- `CAST` of `CASE`, `IF` or `NULLIF` to a number reads a date, time or `ENUM` branch as MySQL does.
- `CAST(COALESCE(date, datetime) AS DECIMAL)` adds no digits of a time to the date, and neither do `IFNULL`, nested choices and `AS DOUBLE`. Arithmetic on `ANY_VALUE` of such a choice is error 1235. Upgrade: add a `CAST`.
- Date arithmetic on a string, read as a number, is error 1235: `('2020-01-31' + INTERVAL 1 DAY) + 0` gave only the year. Upgrade: `CAST` the string to `DATE` or `DATETIME`.
- A grouped join keeps all digits of the quotients in `SUM` and `AVG` if constants give a unique key of every table, as in MySQL.
- Text such as `3e2f9c1a` or `550e8400-...` in an integer parameter no longer finds the key 3 or 550.
  Text such as `3e2f9c1a` or `1.9.3` is error 1235 where MySQL's rows depend on its choice of index, as in `tenant = 1 AND (id = ? OR uuid = ?)`. Upgrade: pass only numbers for integer columns.
- `SUBSTRING_INDEX` with a negative count matches overlapping delimiters from the start of multibyte text. A column default that is rounded or cut raises a note.
- A user variable keeps its collation and sign. Upgrade: add `COLLATE` where it meets a column of another case-insensitive collation (1235).
- A string column gets all digits of a quotient, so `1 / 3` needs 11 characters, and no fractional seconds of a binary parameter. Upgrade: add `ROUND` or `CAST`.
- A date with the suffix `Z`, an offset beyond 14 hours or an offset without seconds is error 1292, or 1235 in an expression. Upgrade: write `+00:00`.
- With a row alias, an inserted column without a qualifier in `ON DUPLICATE KEY UPDATE` is error 1052. Upgrade: qualify it.
- Computed columns have MySQL's lengths and nullability, and `TEXT` columns its length when `character_set_results` is `NULL`. Messages of an `UPDATE` count examined rows, and name
  none if several shards change them. A few more forms that differed from MySQL are error 1235. Upgrade: see `journal/details/sql-types-and-functions.md`.
- Dumps keep all digits of a `FLOAT` and the sign of zero, and their `TEXT`, `BLOB` and `JSON` defaults load into MySQL. Upgrade: repeat earlier dumps.
- `CREATE TABLE` and `ALTER TABLE` refuse rows and keys above MySQL's size limits (1118, 1071, 1167). A larger table of an earlier release works, and its dump loads into cellgate.
  Upgrade: before you load a `--compact` dump of one, `SET unique_checks = 0, foreign_key_checks = 0`. For MySQL, change the dump to `TEXT` columns or a shorter key.
- `LOCATE`, `LIKE`, long lists, `HAVING` and large JSON documents no longer stall or end a process. Error 3170 limits one row's expressions to 2^26 steps, a JSON document in a
  function or comparison to 2,000,000 tokens, and an object to 1,000,000 members.
- Two upgrade steps of release 8202c94 are now automatic, so skip them: recreating an index whose `ENUM` gained members during its build, and running
  `ALTER TABLE t AUTO_INCREMENT = n` after an `UPDATE` raised the column or after `force-recovery`. Its other steps still apply, such as copying a table to get MySQL's collation weights.
  Upgrade: a JSON number beyond the range of `DOUBLE` that 711bf83 stored still does not load from a dump; find such documents with `WHERE NOT JSON_VALID(document)`. Loading a dump rounds its other long numbers to `DOUBLE`.

### Replica reads

- A read sees its router's writes also in a failover. For that, while a shard has stood still for 0.2 to 1.5 s, a router delays the acknowledgement of commits on all shards.
  A read that needs both such a write and a stalled shard waits, or gets 9001. The metric `router_reads_behind_own_writes_total` is gone, and `verify` no longer excuses such a miss.
- A read also sees the rows that a write through its router found already written, such as by a repeated `UPDATE`.
- A long snapshot or slow scan has holders in two sites whenever two can serve it, and a finished statement retains nothing.
- Another router's failed link, or a candidate that is cut off, no longer makes a router refuse a healthy shard's writes.
  `router_unavailable_shards` counts primaries that the router cannot reach.
- The router's cache no longer returns a row without a commit that resolved beside a PREPARE of over 256 keys and over 8,192 other changes. No stored data was affected.
- A router that has just started serves strong reads, so a read of a shard whose primary it cannot reach can get 9003 in its first 5.2 s.

### Locks

- A new gap lock queues behind an older transaction's waiting insert. Clients that guard a range no longer retry without end. Such a scan can now wait, or get 3572 with `NOWAIT`, where InnoDB does not.
- Deadlocks of any length, and those behind a waiting insert, get 1213, unless a node's budget for probes is full. Detection no longer waits for a timer, except up to 800 ms for a cycle of over 8 transactions, and longer for one through several rows with over 16 holders each.
- An `INSERT` that fails or skips a duplicate in an open transaction no longer blocks other inserts with generated ids. Later ids exceed its explicit ones, even those of rows that it did not insert.
  Neither applies to unstored ids in the last ninth of the column's range.
- At `READ COMMITTED`, a scan no longer starves beside inserts: after 8 waits it blocks them until it ends.
- At `READ COMMITTED`, a `DELETE` or `FOR UPDATE` no longer starves beside updates of other rows: after 8 waits it blocks writers of the rows that it has passed until it ends.
- An autocommit write keeps its turn after a lock wait of over 20 s, and an idle transaction no longer gives other readers 1213.
- `sql_select_limit`, `DISTINCT`, `MIN` and `MAX` release their surplus locks as `LIMIT` does. `WHERE 1 = 0` takes neither locks nor the snapshot.
- Range locks take memory in proportion to their count. Read sets and idle transactions count towards a node's memory for open transactions (9002).
- A transaction on primaries is disconnected about 40 s after its client's host is lost, also with a result unread, and after about 100 s if a live client reads nothing.
- `FOR UPDATE OF` reads its other tables after it has its locks.
- At `READ COMMITTED`, a locking statement sees all of a transaction or none. One of several pages blocks writers in the ranges that it has scanned until it ends. Such an `UPDATE` passes uncommitted changes that do not match.
- `ROLLBACK`, and any other response that ends a transaction with locks, takes a round trip to release them first.
- `COMMIT` of a `SERIALIZABLE READ ONLY` transaction gets 1213 if it has lost a lock.

### Limits of nodes

- A cross-shard transaction may write and lock 1/32 of a node's heap (64 MiB by default) on the primaries of one node, where it could use 256 MiB. Beyond that it gets 1197, and so does an open
  transaction that exceeds a node's limit by itself, which got 9002 or 1213. Split such transactions, or raise the nodes' heap; see [Limits](details/sessions.md#limits).
- A node catches up, and replays large unresolved commits, within its memory budgets. A node that ran out of memory at every start needs only the upgrade.
- Checkpoints have a budget of file descriptors. Beyond a third of it a long snapshot stays in memory, and an export fails if it would also bring a node above three quarters of its limit on open files. A node deletes stored checkpoints that exceed the budget when it starts.
- A replica retains up to 1,024 slow scans, where it retained 64. Their cuts no longer survive its restart.
- A state transfer of large rows completes, and is not rate-limited while commits wait for it. One that filled the disk is repeated once there is more space, or after 10 minutes.
- Writes that wait for memory are admitted oldest first, and a limited rate of those up to 256 KiB does not wait.
- Arriving requests and queued replies are limited for the whole node, which many large rows at once could end. A result over 64 KiB can get 9002.
- A cross-shard `COMMIT` gets 1213 at once if a participant has no primary, where it got 9004 after 10 s. A large commit in doubt no longer makes healthy shards refuse others.
- Many waiters behind many shared locks, and slow scans that start after a large commit, no longer stall a node.
- Transactions that wait for a shard with no quorum no longer delay the recovery of others.
- Waiting reads and the outcomes of recent commits are limited per node. An index backfill of large rows, the scan for the highest id and a join with empty key ranges no longer stall a node.
- Bursts of open transactions, the outcomes of cross-shard commits and the state of deadlock probes are limited per node. Writes wait, and then get 9002, while outcomes fill their budget.
- A state transfer whose last flush fails deletes its files, and lets other transfers run.

### Limits of routers and accounts

- A paused or cut-off router no longer applies dropped rights or old passwords. It [reads the accounts first](../docs/sessions.md#accounts), or refuses with 9001, 9003 or 1053. Upgrade: use `root` to administer a cut-off router.
- A forwarded `KILL QUERY` that arrives after its 9004 interrupts no later statement.
- A router takes at most one connection for each 40 KiB of its heap. Upgrade: 20,000 connections need `-Xmx820m` or more.
- A router receives at most a sixteenth of its heap, or one reply, of large replies at once. Sorts of large keys get 3170 sooner.
- Comparisons, sorts, groups and `LOCATE` of strings with millions of characters no longer stall nodes for seconds. Keys of over about 8 million non-Latin or 33 million Latin characters get 3170.
- Computed strings, collation keys and small commands count as query memory, and can get 9002 or 3170; they could end a router. An account without rights gets 1059 for a database name over 64 characters.
- Savepoints, warnings and the buffers of connections count against a router's memory; many connections could end it. Beyond the limit, `SAVEPOINT` gets 9002, `SHOW WARNINGS` ends its incomplete list with a row of that code, and a connection with a backlog is closed.
- Cursors take at most a quarter of a router's descriptors. A full router closes a connection that has not logged in for 1 s to accept a new one.
- One account can no longer take a router's memory, transactions or long snapshots from the others; see [Limits](details/sessions.md#limits). Accounts without rights together get 1/64 of the memory and
  of the connections. Repair: if Connector/J ran with `useServerPrepStmts=true` while PREPARE got 9002, check those transactions, of which a part may have committed.
- A connection that pauses for `net_read_timeout` in the middle of a command is closed.
- Rows that clients have not read, and the syntax trees of running statements, have budgets. Beyond them a statement gets 9002, where the router used to run out of memory. Upgrade: a parallel
  restore must retry 9002, or use fewer connections or a larger heap; 2 GiB parses about 13 `INSERT`s of 1 MB of small numbers at once.
- A request that exceeds a whole budget gets 1153, 1226 or 3170, which are not retryable, instead of 9002.
- A table with large rows on many shards can be read and dumped, and no longer ends the router.
- Large writes to one shard wait for the replication of earlier ones, so a burst of them delays other clients less and does not make their reads stale.
- After DDL a router reads the catalog once, instead of once for each connection.
- One account gets 1040 at 15/16 of a router's connection limit. The rest is [reserved](details/sessions.md#limits) for other accounts and administrators.
- At its limit of open files a router refuses connections with 1040, instead of hanging or exiting.
- A savepoint name over 256 characters gets 1059, and `SHOW WARNINGS` shows at most 512 characters of a message.
- A scan on a replica that lacks the resolution of thousands of commits no longer overflows the stack.

### Partitions, status and maintenance

- New certificates are valid from 1970, so a host whose wall clock is over a day behind accepts its peers. `cellgate certificates --renew` replaces older ones.
- Concurrent `fault` commands no longer remove each other's faults.
- A router that reaches other routers but no node counts as cut off after 8 to 10 s, and fails `/ready`.
- A router that has reached no readable replica for 5 s closes its connections, except those of administrators and `WITH CONSISTENT SNAPSHOT` transactions, and refuses every login but `root`'s with 1053 (`08S01`).
- `cluster status` measures `lag_millis` against the node's clock, so a healthy replica no longer shows 0. A replica is `recovering` until it is within 5 s of its shard. One that stays stopped has the reason in `problem`.
- Counters exist at 0 from the start, except `sql_errors` of most SQL mistakes. A router logs a shard that the site cut has left behind.
- A peer's message with a shard or replica index that is out of range closes its connection, and no longer stops the process.
- A router sets an existing read log to mode 600.
- While it is built, an index that replaces one of the same name is listed as `NAME_staged`.

## Release 8202c94

MySQL 8.4 is now the reference for results and errors.

Logs and engines gain records that earlier releases cannot read. Upgrade: stop all processes and start the new release; there is no downgrade.

### Transactions

- `READ COMMITTED` and `SERIALIZABLE` work as in InnoDB. Upgrade: an application that sets `READ COMMITTED` and relied on one snapshot for the whole
  transaction must use `REPEATABLE READ`.
- `UPDATE`, `DELETE` and locking reads act on current rows, and wait for uncommitted inserts. `REPEATABLE READ` takes its snapshot at the first plain
  `SELECT`, which costs a round trip to all primaries.
- At `REPEATABLE READ` these statements lock all rows and gaps that they scan, so they block more writers. Upgrade: index their conditions, or use `READ COMMITTED`.
- Two transactions can lock one absent key; if both then insert it, one gets 1213. Upgrade: retry on 1213, or use `INSERT ... ON DUPLICATE KEY UPDATE`.
- `FOR SHARE` takes shared locks. `OF`, `NOWAIT` and `SKIP LOCKED` are supported. Upgrade: write `FOR UPDATE` where a lock must exclude other readers.
- `COMMIT` of a transaction with locks and no writes takes a round trip, and gets 1213 if a lock was lost.

### Reads

- A read sees every write acknowledged through its router, on any connection, except in a failover. Reads of just-written rows, and
  read-only transactions, can wait a few milliseconds for local replicas. A pool on one router no longer needs to pass tokens.
- `SET read_mode = 'strong'` reads on local replicas, and sees every acknowledged write. Prefer it to `'primary'`.
- `START TRANSACTION WITH CONSISTENT SNAPSHOT`, and so `mysqldump --single-transaction`, sees every write acknowledged before it.
  It ignores `max_staleness`, takes a round trip longer, and waits for a failover to end.
  It survives a pause of its router, and waits 3 s for unreachable replicas before error 9006.

### Values and expressions

- `utf8mb4_0900_ai_ci` has MySQL's weights, those of Unicode 9. Existing tables and their columns keep Unicode 14's, under the name
  `utf8mb4_uca1400_nopad_ai_ci`; databases get the new default. A join of an old and a new string shard key is error 1235, as is a `MODIFY` that
  names the new collation for an old column. Upgrade: copy each such table into a new one, by loading a dump in which you replace that name with
  `utf8mb4_0900_ai_ci` (MySQL needs this replacement too), or create the new table with `COLLATE utf8mb4_uca1400_nopad_ai_ci`.
- New `utf8mb3` and `ascii` columns refuse other characters with error 1366. Existing ones stay `utf8mb4`, as `SHOW CREATE TABLE` has always shown.
  Upgrade: write `utf8mb4` in new definitions that need all of Unicode, and in a `MODIFY` of an existing column.
- A parameter of a server-side prepared statement has the type of its context, so strings take part in exact arithmetic. A `DECIMAL` parameter
  gives results 30 fractional digits. Upgrade: check amounts that were computed from string parameters, and `ROUND` what you display.
- The default `sql_mode` has `ONLY_FULL_GROUP_BY`, which is enforced (errors 1055, 1140, 3065). `HAVING` cannot name other columns than selected and grouped
  ones. Upgrade: group by the column, use `ANY_VALUE()`, or remove the mode.
- The text protocol shows 6 digits of a `FLOAT`. Stored values, prepared statements and exports are unchanged. Upgrade: select `f + 0` for all digits, and
  note that SQL dumps round such columns, as MySQL's do.
- New: comparison of JSON values, and `%D`, `%w` and week numbers in `DATE_FORMAT`.
- A row `IN` that compares an integer with a fraction is error 1235, since MySQL drops the fraction. Upgrade: send integers.
- `FLOAT` and `DOUBLE` columns keep the sign of `-0e0`.
- Conditions are `BIGINT`, not `TINYINT(1)`, and `IF`, `CASE`, `COALESCE`, `FLOOR`, `ROUND`, `YEAR` and `UNIX_TIMESTAMP` have MySQL's types and scales.
  `IF`, `COALESCE`, `MAX` and the like of `BOOLEAN` columns are `TINYINT`. Upgrade: check casts of `getObject()`, or use `getBoolean()`.
- A quotient compares with all its digits, so `1/3 = 0.3333` is false. A computed integer compares with a string as `DOUBLE`, and a computed `TIME` as text.
  Upgrade: add `ROUND` or `CAST`.
- JSON numbers with a fraction or exponent become `DOUBLE`s: `1.10` is `1.1`. Stored documents stay as they are. Upgrade: keep exact amounts in JSON strings.
- `MIN` and `MAX` of an indexed `ENUM` follow the index. `UPPER` and `LOWER` leave the letters that MySQL does not know.
- Conversions and division by zero raise warnings. Some conversions that gave other results than MySQL's are error 1235, as is comparing `CAST(... AS CHAR)`
  with a column of another case-insensitive collation. Upgrade: see the refused forms in `journal/details/sql-types-and-functions.md`, or add `COLLATE`.

### Writes and dumps

- Statements report MySQL's warnings and notes. Upgrade: a client that treats warnings as errors must now handle them, such as 1287 for `VALUES()`.
- The insert id, affected rows and info text of the OK packet, `LAST_INSERT_ID()`, `ROW_COUNT()` and `FOUND_ROWS()` are MySQL's. A `REPLACE` by an
  identical row affects 1 row.
- `INSERT IGNORE` adjusts invalid numbers and strings with a warning, instead of failing with 1235. Upgrade: remove `IGNORE` where that error was a check.
- Text that is not a number is error 1366 in a `DECIMAL` column and 1265 in a `DOUBLE` one. A number or a binary string in a `JSON` column is error 3140
  or 3144. Upgrade: send JSON as text.
- No router generates an `AUTO_INCREMENT` value that any statement has assigned. An explicit value below another router's range can cost two more
  round trips. Upgrade: if `UPDATE` ever raised such a column, or `force-recovery` was used, run `ALTER TABLE t AUTO_INCREMENT = n` once, with `n`
  above every id that was used.
- `ALTER TABLE ... AUTO_INCREMENT = n` can lower the counter, as in MySQL. Upgrade: remove it from scripts that relied on its being ignored.
- `SHOW CREATE TABLE`, `SHOW TABLE STATUS` and `information_schema.TABLES` show the next `AUTO_INCREMENT` value. Upgrade: repeat earlier dumps.
- `mysqldump` reads one snapshot with any options, `--all-databases` works, and a dump of a MySQL with GTIDs loads. `SHOW DATABASES` lists an empty
  `mysql`. Upgrade: repeat every dump made with `--all-databases`, since it is empty.

### Sessions and errors

- Errors 9001, 9002 and 9003 roll back and end the whole transaction, as 1213 does. Upgrade: retry from the first statement; never continue after them.
- Error 9004 has SQLSTATE HY000 instead of 40003, which drivers took for a rollback. Upgrade: recognize it by its code.
- New error 9007: a statement committed the open transaction implicitly, and was then refused. Upgrade: retry only that statement.
- A statement timeout or `KILL QUERY` undoes only its statement. `BEGIN` after a transaction has lost its locks gets 1213.
- `SET @@transaction_read_only` and `SET @@transaction_isolation` apply to the next transaction only, and `BEGIN` inside a transaction inherits its
  characteristics, as in MySQL. Upgrade: write `SET SESSION` where that was meant.
- Uncommitted writes have no token: OK packets omit it, and `@@position_token` is error 1568. Upgrade: read it after `COMMIT`.
- A reset or change of user drops the previous warnings, and a token that no read has reached.
- The handshake's collation applies, and an unsupported one fails the login. A `latin1`, `ascii` or `utf8mb3` client gets results in that character
  set, with `?` for what it lacks. Its statements are no longer taken for `utf8mb4`: they are converted, or get 1235. Upgrade: connect with `utf8mb4`;
  a shell in the C locale needs `--default-character-set=utf8mb4` to send UTF-8.
- `LOCK TABLES ... WRITE` needs a dump file's header; turning the key checks off is not enough. Upgrade: remove it from other scripts, since it locked nothing.
- A read-only transaction can start with `FOR SHARE`. A token covers `GRANT`, and `REVOKE` of write rights, on open connections.
- A prepared statement keeps the database and collation of its `PREPARE`.
- Connections of a dropped account get no rights from a new account with its name. Table DDL without rights is 1142, and database DDL 1044, instead of 1227.
- Commands that arrived before a disconnect still run. A connection whose host stops answering is closed after about 40 s.
- The status page and `/status.json` need HTTP Basic authentication. Upgrade: give scripts an account with `SELECT` rights.
- New: cursors (`useCursorFetch`), `AND CHAIN`, `session_track_schema = OFF`, `@@server_id`, `@@server_uuid`, `@@super_read_only` and
  `SERVER_STATUS_METADATA_CHANGED`. `sql_quote_show_create = 0`, which was ignored, is refused.

### Schema changes

- A token covers the catalog also for statements that need no shard, for planning errors, `PREPARE` and `USE`. Each of these now reads the catalog: from a
  replica, or from a primary where the statement would run there. Upgrade: let drivers cache server-side prepared statements.
- A unique index decides no write until its build has finished. A duplicate written meanwhile fails the build with 1062.
- `ALTER TABLE` beside an index build no longer corrupts the index. Upgrade: if an `ENUM` gained members while an index on it was built, drop and create that index.
- A transaction that uses a table before and after its `TRUNCATE`, `RENAME` or other change gets 1412. Upgrade: retry such a transaction.
- The clauses of one `ALTER TABLE` apply together, as in MySQL: `COLLATE` affects its new columns, and names can be swapped. A second clause for one
  column is error 1054. Upgrade: split such statements, and check the collation of columns that were added together with `COLLATE`.
- An `ENGINE` other than InnoDB is error 1235, and `DROP CONSTRAINT` of a non-unique index is error 3940. Upgrade: write `ENGINE = InnoDB` and `DROP INDEX`.
- In new tables, `NCHAR` and `NVARCHAR` use `utf8mb4_general_ci`, and unique keys without nullable columns are checked first, as in MySQL.
- Comments of the form `/*!NNNNN ... */` run for versions up to 8.4.2.
- After `DROP DEFAULT`, an `INSERT` must name even a nullable column (1364). Upgrade: use `SET DEFAULT NULL` where that was meant.
- `DEFAULT` and `ON UPDATE CURRENT_TIMESTAMP` need the column's precision (1067, 1294). Upgrade: write it, as in `CURRENT_TIMESTAMP(6)`.
- An assigned `AUTO_INCREMENT` value of 2^63 or more exhausts the counter (1467), instead of leaving it unchanged. Upgrade: assign all ids of such a table.

### Exports and snapshots

- Parquet files hold a `DECIMAL` of more than 38 digits as a string, and a CSV file of one nullable column has a second, empty column.
  The manifest's `version` is 2. Upgrade: export such tables again, since readers misread the earlier files. `--resume` continues an
  earlier export, and repeats it from the first such table.
- Exports, the read log and node data are readable only by their owner, and `bin/cellgate` runs with umask 077.
  Upgrade: run `chmod -R go=` on earlier exports and read logs, and `chmod` after an export that another user reads.
- An export covers every write acknowledged before its start, and waits up to `--timeout` for current replicas of each shard in two sites.
- Exports, long snapshots and slow scans have separate quotas, and one account may hold 48 of a replica's 64 cuts of a kind.
  `cuts list` names the user and the connection.
- `cluster drain` fails while a selected node is the last holder of a retained snapshot. Upgrade: scripts retry it, or use `cuts release`.
- A shard without a quorum no longer makes the others accumulate commit outcomes, and scans over many deleted rows no longer stall a node.

### Nodes that host many replicas

- A new cluster has two nodes per site (`cluster up`) or one per host (`topology generate`), with ids such as `node-a-0`, and a topology file of version 2.
  An existing cluster keeps its file and its layout. Upgrade: none; to create the earlier layout, pass `--replicas-per-node 1`. To change an existing
  cluster's layout, dump it and load it into a new one.
- `cluster status --json` gains `replicas`. On a node with several, `shard` and `process.server.node` are null. Upgrade: read shards and roles from `replicas`,
  and find a replica's process through its `node`. The text output has a column for the node.
- On such a node, the gauges of replicas have a `shard` label, and `info` has none. Upgrade: aggregate with `max by (instance)` where a query expects one series.
- `fault lag` and `cluster move-primary` take a replica's id. `cluster force-recovery` takes `--all-shards`.

### Operations

- A node has one log, of format 2, for all of its replicas. Upgrade: the first start converts `state/log`, and needs as much free space as
  that directory takes. The previous release refuses a converted log.
- `node_cache_mib` and the limits on recent versions, open transactions and waiting requests hold for all replicas of a node together. A node with several
  replicas has a 2 GiB heap and the G1 collector, and a corrupted table rebuilds only its replica. Upgrade: for large bulk
  loads or transactions on such nodes, raise `-Xmx`; a collector in `CELLGATE_JAVA_OPTIONS` needs `-XX:-UseG1GC`.
- A wall clock step of 1 s or more makes a node unverified unless two of its peers' clocks show that it was not suspended or
  reverted. Upgrade: the first start of this version is unverified, so start all five replicas of each shard.
- EIO from a log or table file rebuilds the replica, and reads fail over instead of getting 1105. An empty `identity.json` is
  written again, and so is a removed file in `/dev/shm`.
- After `force-recovery`, routers drop their cached rows, catalog and ids, and the other shards agree on each undecided transaction.
  Routers repair the catalog if DDL was lost. A unique index refuses new keys with 1712 until it is rebuilt, and the shard's retained snapshots are released.
- Host names may have 251 characters, and a trailing dot is dropped. A name that no certificate can carry is refused. Upgrade: if a
  name had a trailing dot, run `cellgate certificates` again.
- `verify` checks isolation levels, lock guards, strong reads and reads of a router's own writes. It also runs schema changes, and can therefore
  last longer than `--duration`. Its history has format 3. Upgrade: check older histories with the release that wrote them.
- `bin/plant-faults` is now `bin/run-mutants`. Log and error messages say "replica" for "copy", and "retained snapshot"
  for "frozen cut". Error codes, JSON fields, metrics and options keep their names.
