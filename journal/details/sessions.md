# Sessions

## Transactions

- A statement that fails, times out or is killed is undone, and the transaction continues, except in the next two cases.
- An error with SQLSTATE class 40 rolls back and ends the whole transaction. That is 1213, or outside a read-write transaction also 9001 to 9003.
  [Send `ROLLBACK`](../../docs/clients.md#errors-and-retries) after it.
- If another error costs a transaction its locks, its next statement, `COMMIT` or `BEGIN` gets 1213, so the rest of it cannot commit alone.
- The router itself retries an autocommit statement, or the first statement of a transaction, after a
  conflict or a schema change: at most 8 attempts, and only before it has sent a row.
- `BEGIN`, DDL and switching `autocommit` on commit the open transaction first.
- As in MySQL, `SHOW TABLES`, `COLUMNS`, `DATABASES` and the like, and most of `information_schema`, count as reads: they consume `SET TRANSACTION`, open a transaction
  if `autocommit` is off, and take its snapshot. `EXPLAIN` does the first two, and `SHOW CREATE` none.
- Savepoints and `AND CHAIN` work as in MySQL. Row locks stay until the transaction ends.
- `SET TRANSACTION`, `SET @@transaction_isolation` and `SET @@transaction_read_only` apply to the next transaction only; with
  `SESSION` they apply to all later ones. `READ UNCOMMITTED` runs as `READ COMMITTED`.
- A replica transaction reads one cut at every level, and refuses `FOR SHARE` with 1235. A read-only transaction whose first read is `FOR SHARE`
  runs on primaries instead.
- `LOCK TABLES` is refused, except for a dump program's read locks, since it reads a snapshot, and for `LOCK TABLES ... WRITE` after a dump file's
  header, which saves `@OLD_UNIQUE_CHECKS` and `@OLD_FOREIGN_KEY_CHECKS` and turns both checks off. Until `UNLOCK TABLES`, other connections get error 1027

## Named locks

| Situation | Result |
|---|---|
| The connection closes or is reset | Its locks are released, once a commit in flight has its outcome and its DDL has ended |
| Its router crashes | They expire within 30 s, but not before a schema job of their holder has ended |
| Its router cannot renew a lock for 20 s | The router closes the connection, before another can take the lock. A running statement gets 9004, since it may have committed |
| Several connections wait | Each retries every 100 ms, in no order. The wait that would close a cycle gets error 3058, and keeps its locks and transaction |
| A holder writes | Its transaction commits before another connection takes the lock, or never. That costs a round trip to the lock's shard, which joins the commit |
| Its router is drained | It stays connected |
| A waiter disconnects, or exceeds its statement timeout | The wait ends |
| A holder's account loses its rights | The router closes the connection within 3 s |

A connection holds at most 1,024 locks (error 1226). `IS_USED_LOCK` returns the holder's connection id.

## Variables

`SET` changes the session only, and applies all of its assignments or none. `SET GLOBAL` is refused, except for what dump files set:
`gtid_purged`, which is ignored, and `innodb_stats_auto_recalc = OFF`.

`ALTER USER name SET variable = value` sets the value with which that account's connections start, and `= DEFAULT` removes it. It takes `read_mode`,
`read_cut`, `retain_snapshot`, `max_staleness`, `transaction_isolation`, `transaction_read_only`, `sql_select_limit` and the timeouts below. Only an administrator sets another account's.

| Variable | Default | Meaning |
|---|---|---|
| `time_zone` | `'+00:00'` | An offset, or `'UTC'` or `'SYSTEM'`. Error 1235 is for a zone whose offset varies, and outside UTC for DDL or a `UNION` that would convert a `TIMESTAMP`. So is writing a table whose check or generated column depends on the zone, and reading it if that column is `VIRTUAL` |
| `sql_safe_updates` | `OFF` | Error 1175 for an `UPDATE` or `DELETE` with neither `LIMIT` nor a condition that an index serves, and 1235 for one with a join or subquery. `max_join_size` has no effect |

A value that would change the meaning of statements gets error 1231:

| Variable | Accepted |
|---|---|
| `NAMES`, `character_set_*` | `utf8mb4`, `utf8mb3`, `latin1`, `ascii`; see [character sets](#character-sets) |
| `collation_connection` | The [supported collations](sql-types-and-functions.md#collations) of text, and `latin1_swedish_ci`. It applies to literals and parameters |
| `sql_mode` | `ONLY_FULL_GROUP_BY`, `NO_AUTO_VALUE_ON_ZERO` and the strictness modes. Without the latter, a write that MySQL would adjust still gets an error |
| `auto_increment_increment`, `auto_increment_offset`, `sql_auto_is_null`, `sql_quote_show_create` | Their defaults |

Variables that dump files and drivers set, such as `unique_checks` and `net_write_timeout`, are
stored and change no result: unique keys are always checked. `foreign_key_checks` works as in MySQL. User variables (`SET @id = 7`) can appear
in any expression. As in MySQL, they store a date or time as a string.

### Character sets

The collation in the handshake sets the connection's character sets and collation, as `SET NAMES` does. An unsupported one fails the login with 1235.

| Client | Statements | Results |
|---|---|---|
| `utf8mb4` | UTF-8 | UTF-8 |
| `utf8mb3` | UTF-8. A statement with a four-byte character is error 1235, unless its table has a binary column and the character is not assigned to a text column | `?` for a four-byte character |
| `latin1` | Converted, if each non-ASCII string is only stored, selected or compared with a column. Otherwise 1235, as in a prepared statement or for a table with a binary column | Converted, with `?` for a missing character |
| `ascii` | ASCII only; other bytes get 1235 | The same |

The shells announce `latin1` in the C locale, and UTF-8 text is then encoded twice, as in MySQL. Give them `--default-character-set=utf8mb4`.

## Connections

| Event | Effect |
|---|---|
| Reset (`COM_RESET_CONNECTION`) or change of user | Rolls back, and drops variables, prepared statements, warnings and any token that no read has reached. What the connection has read and written stays covered |
| Disconnect | Commands that have arrived still run. Then an open transaction is rolled back |
| The client's host stops answering | The connection is closed after about 40 s. For a reader of replicas, which holds no lock, it can take 5 minutes if a result was already left unread |
| `PREPARE` | The statement keeps the default database and the connection collation of that moment |
| Execution with a cursor (`useCursorFetch`) | As in MySQL, the whole result is stored first. Beyond 256 KiB it goes to a file in the router's `java.io.tmpdir` |

## Inspecting and stopping

| Statement | Result |
|---|---|
| `SHOW WARNINGS`, `SHOW ERRORS` | The previous statement's warnings and error; also with `COUNT(*)` or `LIMIT`, and as `@@warning_count` and `@@error_count` |
| `SHOW [FULL] PROCESSLIST` | This router's connections |
| `KILL QUERY id` | The statement fails with 1317. If a shard does not stop it within 2 s, its transaction is rolled back. A commit that was already sent reports its real outcome. Later statements of the same command do not run |
| `KILL id` | Closes the connection |

Connection ids are unique in the cluster, and any router forwards `KILL` to the one that holds the connection. If that one does not answer, `KILL` gets error 9004. A `KILL QUERY` that arrives after that interrupts no later statement.

## Accounts

`REVOKE INSERT, UPDATE, DELETE` leaves an account read-only, and `REVOKE ALL` leaves it with no rights. `ALTER USER ... IDENTIFIED BY`, `SET PASSWORD`, `DROP USER` and
`SHOW GRANTS` work as in MySQL, but cannot change `root`.

| Change | Applies on every router, also to open connections |
|---|---|
| `GRANT` | Within about a second, or at once with its token |
| `REVOKE`, `DROP USER`, a new password | Before it returns. It waits until every router has confirmed it, or for 7.4 s if one does not |

Without write rights, a connection's reads on primaries get 1142. Connections of a dropped account lose all rights, even if its name is used again.
As in MySQL, rights are checked when a statement starts: a running statement and `COMMIT` are not affected. Each fetch of a cursor is checked too.

A router that has not read the accounts for 2 s, as after a pause or in a partition, reads them before it serves an account other than `root`, and waits up to 5 s for that:

| Request | Obeys every change older than | If the accounts cannot be read |
|---|---|---|
| A write, a read on primaries, a strong read, the start of a long snapshot | 2.5 s | 9003 |
| A replica read, also in a long snapshot; `PREPARE`; a fetch | 2 s, plus the replicas' staleness of up to 5 s | 9001 or 9002 |
| A login | The same. If its password had changed over 2.5 s before, the connection is closed once a primary is reachable | 1053, or 2013 if the check outlasts `connect_timeout`, as it can while DDL is in doubt |
| An admin's `KILL` or `SHOW PROCESSLIST` | The same | It covers only that account's connections |

Logins use `caching_sha2_password` or `mysql_native_password`, and the password never crosses the
network. Only its hashes are stored. Those methods allow no salt, so use long random passwords. A failed login,
or one to an account without rights, rechecks the newest accounts; a router's thread reads them at most every 200 ms, and logins wait for that.

## Limits

| Limit | Value | Beyond it |
|---|---|---|
| Connections per router | The least of 20,000, one for each 120 KiB of its heap, and its limit of open files less its other files and 128 | 1040 |
| Of those, reserved | The last 1/16 for accounts that hold less than 1/64 of the limit, and the last 1/64 for such admins. If open files set the limit, files that the router opens later reduce the reserve | 1040 |
| Of those, for all accounts without rights | 1/64 of the limit that the heap gives, at most 313 | 1226 |
| Time to log in | 10 s; 1 s if a new connection would otherwise get 1040 | Connection closed |
| Pause in the middle of a command (`net_read_timeout`) | 30 s | Connection closed |
| Command size (`max_allowed_packet`) | 64 MiB; 16 KiB before login | 1153, connection closed |
| Prepared statements per connection | 16,382 | 1461 |
| Open read-write transactions per router | 10,000 | 9002, as 1213 at the transaction's first statement |
| Long snapshots per router | 16 | 9002 |
| A transaction's writes and locks on one shard, counting 160 bytes extra for each row and index entry | 64 MiB, and at most 1/32 of a node's heap | 1197 |
| Those of a cross-shard transaction on all primaries of one node, at its commit | 1/64 of the node's heap, by default 64 MiB. Of six nodes, each has about a sixth of the primaries, and more after a failure | 1197, rolled back; 9002 if only concurrent commits exceed it |
| The same while it is open | 1/16 of the node's heap | 1197, rolled back |
| Savepoints per transaction | 1,024, with names of 256 characters | 1226, 1059 |
| User variables per connection | 1 MiB | 1226 |
| Files of open cursors and stored results, per router | 8 GiB, and a quarter of the open files that they share with connections | 1114 |
| Commands over 16 KiB, prepared statements, cursor buffers, savepoints, warnings and user variables, per router | 1/8 of the heap | 9002, or 1226 if one connection needs more than all of it. For a command 9002 or 1153, and the connection is closed. Warnings are still counted, but the list of `SHOW WARNINGS` is incomplete, and its last row has code 9002 |
| Pipelined commands, incomplete small ones and unread small responses, per router | 1/8 of the heap | Connection closed |
| Rows that clients have not read, per router | 1/4 of the heap's size, in direct memory | 9002, also after some rows; 1226 for a row that exceeds all of it. `SHOW WARNINGS` ends early instead, with a row of code 9002 |
| Time that a client may leave a result unread | 10 minutes; about 100 s for a transaction on primaries | Connection closed |

One account cannot take what the others need. When the limit on transactions, long snapshots, a share of the heap or [query memory](sql.md#limits) is
reached, accounts that hold less than 1/64 of it get up to that much from a reserve of a further 1/8. After that, a reserve of 1/64 serves those that hold less than 1/4,096. All accounts without rights together can hold 1/64.
The reserve of connections lies within their limit. The files of cursors and stored results have none.

A result is read from the shards only as fast as the client takes it, unless it is [stored first](sql.md#limits). A malformed packet gets error
1835 or 1156 and closes that connection.

### Options to avoid

| Option | Effect | Instead |
|---|---|---|
| Connector/J's `useLocalTransactionState=true` | After a disconnect during a result, or an error in a later statement of a multi-statement command or rewritten batch, `commit()` and `rollback()` send nothing. A write can be lost or applied twice | Leave it off, which is the default |

### Hibernate

An `@ElementCollection` `List` without `@OrderColumn` loads in any order.

## TLS and failover

| The router | Logins | Open connections | `/accepting` |
|---|---|---|---|
| Is starting, reaches no node, has reached no readable replica for 5 s, or reaches none after 5 s without another site | Refused | Closed, except long snapshots and administrators' | 503 |
| Is drained | Refused after 1 s | Served, but closed at their next ping without a transaction or lock | 404 |
| Got `SIGTERM` | The same, for administrators too | The same. It exits once all have been idle for 2 s without a transaction or lock. After 40 s it refuses statements that start work, and after 45 s it ends open transactions | 404 |

### HikariCP with a list of routers

- A login that cannot check its account or database also gets 1053, or can get 2013 while DDL is in doubt. Connector/J can throw that from `commit()`, whose [outcome is then unknown](../../docs/clients.md#unknown-outcomes).

### Pool size

Replica reads do not wait for an election while their router [holds replies](consistency.md#reads-of-recent-writes). Strong reads, primary reads and tokens from other sites can.

| Topology field | A router holds replies |
|---|---|
| `"commit_wait": false`, the default | While that is cheap: after 2 s with at least 30 commits a second, most of which it would delay by less than an eighth. It stops after 15 s with fewer commits, or with most delayed by over a quarter, and logs both changes |
| `"commit_wait": true` | Always. Under light load, between close sites or with one replica per node, each write waits for idle shards, which close a position every 100 ms, or for the next reports |

Otherwise a connection that has written just after the loss waits for the election at its next read of a failed shard. `router_reads_waited_for_primary` counts these reads.

## Reading your own writes

- A token that is too new for any replica makes the connection's reads fail with 9001 until it is reset or closed.
  HikariCP does not reset connections, so evict that one. The checksum detects damage, not forgery, so sign the cookie.
- A token that is newer than the open transaction's snapshot makes its next statement fail with 9001.
- Uncommitted writes have no token yet: OK packets carry none, and `@@position_token` is error 1568 until `COMMIT`.
- Select the token after the rows that it must cover. Beside a table it is error 1568, unless the read-only transaction already has its cut.
- OK packets carry the token as the session variable `position_token`. mysql2 exposes it as
  `result.stateChanges.systemVariables.position_token` after an autocommit write or `COMMIT`, and Connector/J through its
  session state listener with `trackSessionState=true`.

## Errors and retries

| Code | SQLSTATE | Cause | Do |
|---|---|---|---|
| 9006 | HY000 | No holder of a shard of a `WITH CONSISTENT SNAPSHOT` transaction has its cut any more, for 3 s none was reachable or had caught up after its restart, a [named cut](export.md) cannot be read, or a [dump](sql.md#dumps) has had an earlier error | Start a new snapshot |
| 9007 | HY000 | `BEGIN`, DDL or `SET autocommit` committed the open transaction, and was then refused, timed out or interrupted | Retry only that statement, even if it then gets another error |
| 1869 | HY000 | In eight attempts in a row, a statement assigned an `AUTO_INCREMENT` value just as it was generated; the statement was undone. As in MySQL, also an upsert that assigns the value generated for another of its rows, as `id = id` does for a repeated key | Retry the statement, or change such an upsert |
| 1412 | HY000 | A table changed after the transaction's snapshot. Never in a `WITH CONSISTENT SNAPSHOT` transaction | Retry the transaction |
| 1317, 3024 | 70100, HY000 | `KILL QUERY`; statement timeout. The statement was undone. If a shard did not stop it within 2 s, the next statement gets 1213 | Continue, or roll back |
| 1712 | HY000 | A unique index is being rebuilt after a forced recovery | Retry later; tell the operator if it persists |
| 1027 | HY000 | Another connection is [restoring the table](sessions.md#transactions) from a dump | Retry later |
| 1792 | 25006 | A write in a read-only transaction, or under `read_cut` | Fix the application |
| 1044, 1142, 1227 | 42000 | The account lacks the rights | Fix the grant |
| 1235 | 42000 | Unsupported SQL | Rewrite the statement |

Inside a read-write transaction, 9001 to 9003 arrive as 1213, because drivers know no other code for a rollback. The message names the cause:
`Transaction was rolled back by error 9003: ...`. `PREPARE`, `USE`, `SHOW` and queries of `information_schema` never end an open transaction: they get 9001 to 9003 with SQLSTATE HY000. So does a `SAVEPOINT` that is refused for memory.
The exceptions are error 1213, and a statement that gets no memory for parsing or for its cursor, which always roll back.

- Drivers discard some errors, so after a rollback `COMMIT` gets 1213 too, unless `ROLLBACK` or `BEGIN` came first. If the error followed rows, met a
  `KILL QUERY`, or refused memory for a statement's text, parameters or cursor, so does any next statement but `ROLLBACK` and `SAVEPOINT`.
  The error of `ROLLBACK TO` or `RELEASE SAVEPOINT` does not count as that one.
- Drivers and ORMs queue statements, so after a rollback, autocommit reads and writes of tables get 1213 too, until `ROLLBACK`, `BEGIN`, the refused `COMMIT` or a reset. MySQL would run them.
  That includes a pool's next borrower, so always send `ROLLBACK`. Their `PREPARE` gets 1213 too. Queries without a table, such as `SELECT 1`, `SHOW` and `information_schema` still work.
  `work` must send nothing after `ROLLBACK`, so await each statement, or use `Promise.allSettled` and throw its first error.
- While those writes are refused, `ROLLBACK TO SAVEPOINT` succeeds, so that an ORM goes on to `ROLLBACK`; MySQL answers 1305. The transaction stays rolled back: `BEGIN` then gets 1213 too. With autocommit off, it and `RELEASE SAVEPOINT` succeed after any rollback, so that Django goes on to its refused `COMMIT`.
- If a `SAVEPOINT` followed the rollback, and no `ROLLBACK TO` matched it before `ROLLBACK`, a nested transaction may still be running. Autocommit reads and writes then stay refused until `BEGIN`, a reset,
  or `ROLLBACK` with `autocommit` off.
- After the rollback of a read-only transaction, autocommit reads work and writes get 1213, until `ROLLBACK`, `COMMIT` or `BEGIN`.
  With `autocommit` off, a read-write transaction that follows without one of these gets 1213 at `COMMIT`.
- TypeORM can omit `ROLLBACK` after nested transactions. Call `runner.manager.transaction` on a `QueryRunner`, and after an error `runner.query('ROLLBACK')` before `release()`. Await each nested transaction.
- Autocommit reads and writes are also refused if `BEGIN`, any `START TRANSACTION` or `COMMIT AND CHAIN` fails and leaves no transaction open. After 9004 or 9007, they and `COMMIT` get that error until `ROLLBACK` or `BEGIN`.
- A JDBC batch is atomic only inside a transaction. Under autocommit, each of its statements commits alone.
