# Schemas and constraints

## Tables

- A table without a primary key has a hidden row id, its default shard key. It cannot have `AUTO_INCREMENT` (error 1173).
- A default is a literal, `CURRENT_TIMESTAMP`, or an expression in parentheses that reads no column. Unlike in MySQL, `TEXT`, `BLOB` and `JSON` columns
  take a literal too. Metadata shows an expression as it was written.
- `ROW_FORMAT` and similar storage options, `ALGORITHM` and `LOCK` are accepted and not stored. An `ENGINE` other than InnoDB is error 1235.
  An index is scanned in either direction, so `DESC` in a key only appears in metadata.
- Tables can have [foreign keys, `CHECK` constraints and generated columns](sql-schema.md).
- A key part can be a prefix, `KEY (url(100))`, or an expression, `UNIQUE ((LOWER(email)))`. Its value is stored in the row too, and a computed string has at most 3,072 bytes (error 1406).
  Such parts serve `WHERE`, but not `ORDER BY` or a join in the router. An expression with a constant other than a JSON path is matched only in a prepared statement.

## Choosing shard keys

  `PRIMARY KEY (order_id, id)` avoids that, but a lookup by `id` alone then asks all shards.

## Statements

| Statement | Notes |
|---|---|
| `CREATE`, `ALTER`, `DROP DATABASE` | The character set and collation are the default for new tables. `DROP DATABASE` is one transaction on all shards, so about 1,700 tables on 256 shards exceed its [size limit](sessions.md#limits) (1197): drop tables in batches first |
| `CREATE TABLE`, `CREATE TABLE ... LIKE`, `DROP TABLE` | With `IF [NOT] EXISTS`. Dropping several tables is atomic |
| `TRUNCATE` | Takes the same time for any table size, and restarts `AUTO_INCREMENT` at 1 |
| `RENAME TABLE`, `ALTER TABLE ... RENAME TO` | Several renames are atomic, so tables can be swapped |
| `CREATE [UNIQUE] INDEX`, `ADD KEY`, `ADD CONSTRAINT ... UNIQUE` | A [schema job](#schema-jobs) |
| `DROP INDEX`, `DROP CONSTRAINT` | A constraint is a unique index, a foreign key or a check |
| `ADD COLUMN` | Also `FIRST` or `AFTER`. Existing rows read the value that its default had when it was added |
| `DROP COLUMN` | An index with other columns too is built again. The values stay on disk until each row is written again |
| `ADD`, `DROP PRIMARY KEY`; `PARTITION BY KEY`, `REMOVE PARTITIONING`; dropping or converting a column of either key | [Copies the table](#changing-the-primary-key-or-shard-key) |
| `ALTER TABLE ... FORCE` | Writes every row again, without its dropped values |
| `RENAME COLUMN`, `RENAME INDEX`, `ALTER COLUMN ... SET DEFAULT` or `DROP DEFAULT` | |
| `MODIFY`, `CHANGE`, `CONVERT TO CHARACTER SET` | The name, position, type, length, scale, collation, nullability and other attributes. A value that does not fit fails the statement, as in strict mode |
| `ALTER TABLE ... COMMENT`, `COLLATE`, `AUTO_INCREMENT = n` | The next `AUTO_INCREMENT` value is `n`, or else the one after the highest in the table |

As in MySQL, the clauses of one `ALTER TABLE` name columns as they were before it, and its `COLLATE` applies to every column that it
defines. DDL gives MySQL's notes and warnings, except those about single rows. `ALTER TABLE`
reports 0 records. After a change of type, each older row is converted when it is read, until it is written again.

## How a change takes effect

Every shard stores the catalog, and a DDL statement is one transaction over all shards. It therefore needs a primary for
every shard, and like any transaction it is wholly inside or outside each cut. DDL statements run one at a time, and do not
wait for other open transactions. An `ALTER TABLE` that restates a column or a table option counts as a change; `DISABLE KEYS` and `ENABLE KEYS` do not.

Routers cache the catalog. Each request to a node names the version of the table that it was planned for, and after a mismatch the
router reads the catalog again and repeats the statement. It also reads the catalog before any outcome that no node has checked: an
error in planning, `LIMIT 0`, a condition that no key can satisfy, `PREPARE`, `USE`, `EXPLAIN` and metadata. That read includes the
connection's token and is as fresh as the statement's rows would be. Only a primary can confirm that a database, table, column, index or
account does not exist; if none does for 5 s, the error is 9003, or 1053 in a login. While DDL is in doubt no shard serves the catalog: the error is then 9001, or 1053 or 2013 in a login. If no replica answers, `USE` accepts a cached database. A client sees this:

| Situation | Result |
|---|---|
| A write, or a primary or strong read, through any router | Uses the new definition as soon as the DDL statement has returned |
| A replica read that names a new table or column, through any router | Works at once: its cut is raised to include the change |
| Any other replica read | Can see the old definition within the staleness bound, unless it presents the DDL's position token |
| A `WITH CONSISTENT SNAPSHOT` transaction, such as a dump, or an export | Keeps the tables, definitions and indexes of its cut |
| A plain `SELECT` at `REPEATABLE READ` or in a replica transaction, of a table that the transaction used before the change | Still reads the transaction's snapshot, or gets error 1412 |
| Any other use of a table by one transaction both before and after a change, `TRUNCATE` and `RENAME` included | Error 1412 or 1213, or 1146 if the table is gone, where MySQL would make the DDL wait; retry the transaction |
| A transaction that first uses a table after a change that its snapshot lacks | Error 1412, unless the snapshot can move |
| A transaction with writes or locks that used the table before the change, and commits after it | Error 1213; retry the transaction |
| Statements on other tables | Unaffected |

After [`force-recovery --accept-data-loss`](site-loss-runbook.md#a-shard-has-no-quorum), the routers give every shard the newest catalog that any shard still has, and log it.
Until then, statements that meet a difference get error 1412. Indexes that lost entries are built again, and stay in `SHOW CREATE TABLE`.
Meanwhile a unique one refuses every write of a new key, with error 1712; the routers repeat its rebuild after 1 to 15 minutes, so delete any duplicates that their log names.
Another index that fails stays write-only until it is dropped, or created again with the same definition. Jobs that were running fail.

## Schema jobs

An `ALTER TABLE` that must read every row runs as a job, while reads and writes continue: it builds an index, or checks that the values fit a new type or `NOT NULL`.
Any other takes the same time for every table size. That includes adding, dropping and moving columns, `VARCHAR` to `TEXT`, and more digits for a `DECIMAL` or `DATETIME` without an index.

1. One transaction stores the job. Statements still see the old definition, but writes also maintain the new indexes and check their rows.
2. The router reads all shards in parallel. It indexes rows in transactions of 256. One that meets a locked row is split, so the job
   never queues while it holds other rows. It waits out lock conflicts and failovers for up to 40 s per transaction.
   A job has at most 4,096 open transactions plus five per shard. Beside consecutive writers that lock the whole table, it indexes about that many rows per writer transaction.
3. One transaction applies all clauses, and the statement returns. So a failed `ALTER TABLE` has changed nothing, and a key that it replaces is enforced until then.

As in InnoDB, a write that the new definition would refuse succeeds and fails the job, even if its row is deleted again. While its transaction is open, the job waits, and gets 1205 after 40 s or more.

```sql
SELECT table_name, job_id, state, rows_done, rows_estimated, error_message FROM information_schema.schema_jobs;
ALTER TABLE orders CANCEL JOB 7;  -- or KILL QUERY; its statement gets error 1317
```

`SCHEMA_JOBS` lists the `RUNNING` jobs, and each table's last four that have `COMPLETED` or `FAILED`. `ROWS_ESTIMATED` comes from `ANALYZE TABLE`.
`SHOW INDEX` lists an unfinished index with `Visible` = `NO`, as `NAME_staged` if it replaces one of its name.

Each shard stores how far a job has come. If that has not advanced for 10 to 20 s, as after the loss of the statement's router or site, another router resumes the job there.
A failed job that cannot reach every shard ends with error 9004, and is resumed too. An index that an earlier release left unfinished is dropped after 2 minutes.

| Other DDL on the table | Result |
|---|---|
| The same statement again | Replaces the job |
| `DROP TABLE`, `TRUNCATE`, or a clause that removes the job's index | The job gets 1317. So does one that does more than add indexes, if the table or a key column is renamed |
| Another job or a change of columns or constraints, while a job checks or converts rows; such a job during an index build | Error 1205 at once, where MySQL would wait |
| Anything else | Runs beside the job |

### Changing the primary key or shard key

This job copies every row and index entry, so the table takes twice its space until the job ends. Meanwhile each write to it is a cross-shard commit, and other changes of its indexes get 1205.
Add a foreign key in a separate statement. Afterwards `AUTO_INCREMENT` leaves a gap, and `export --since` needs a full export first.

## Global indexes

| Statement | Cost |
|---|---|
| `=` or `IN` on the first column | One request for each value, and then only the shards that have rows |
| A range, `IS NULL`, `NOWAIT` or `SKIP LOCKED`; a value with over 512 rows; over 4 values per shard | All shards, as with a local index |
| `INSERT`, `REPLACE` or an upsert that meets no duplicate | A cross-shard commit. Duplicates cost two or three more round trips per page |
| `DELETE`; `UPDATE` of a global index's column or of the primary key | One round trip to lock and read the rows, and a cross-shard commit. The rows count as [statement memory](sql.md#limits) |
| Any other `UPDATE` | As without the index |

A locking statement also locks the entries that it looks up. `SHOW INDEX` has the comment `global`. `SHOW CREATE TABLE` prints `/*!987654 GLOBAL */`, which
cellgate runs and MySQL skips. After a forced recovery with data loss, every global index is built again.

## Views

`CREATE [OR REPLACE] VIEW`, `ALTER VIEW`, `DROP VIEW`, `RENAME TABLE` and `SHOW CREATE VIEW` work as in MySQL, and dumps include views. `*` stands for the columns
that exist at creation. Metadata shows the query as it was written, and the column types of that time. `ALGORITHM` and `SQL SECURITY` are accepted and not stored: every view
acts as `INVOKER`. Error 1235 is for writing through a view, `WITH CHECK OPTION`, a locking clause or `DISTINCT *` in a view, and a view on `information_schema`.

Each statement resolves the names in a view's text again. So adding or renaming a column is error 1235 if that would change what a view means, as with a `NATURAL` join or an
unqualified name; qualify or list the view's columns first. If a table or view is replaced by one whose columns would change the meaning,
reading the view and `SHOW CREATE VIEW` are error 1356 until the view is created again; `information_schema.VIEWS` still has its text.

## AUTO_INCREMENT

Each router reserves a range of values from a counter on one shard, and hands them out locally. A range has 128 values and
doubles under load up to 65,536; it is at most 1/1024 of the column type's values.

- Generated values are unique in the cluster, ascending on one router, and consecutive within one statement. They do not
  give the order of inserts across routers, and a restart of a router or of the counter's primary leaves a gap: routers drop their ranges, in case the nodes were restored from a backup.
  An insert that the router repeats, after a fence or any primary's restart, also leaves a gap.
- In an open transaction, the explicit value of a row that fails or is skipped counts as assigned, since its key stays locked. Later values exceed it, where MySQL's do not.
  A value in the last ninth of the column's range is exempt, so an insert that generates it can wait for that transaction.
- A row with the column's maximum that precedes a generated value causes error 1467, even if the row would fail or be skipped. The router's later
  inserts get 1467 too, until `ALTER TABLE t AUTO_INCREMENT = 1` ([F151](../bugs/F151-failed-insert-exhausts-its-routers-ids.md)).
- An `UPDATE` of the column needs the counter's shard. So do a table's inserts once one has reached a restarted primary, until the router has read the counter.
- No router generates a value that `INSERT`, `REPLACE` or `UPDATE` has assigned, even after its row was deleted. The assigning router continues above
  it. If the value could lie in another router's range, the statement first fences it off, which takes up to two round trips. Unless the column is the
  shard key, that needs every shard. As in MySQL, an upsert can generate a value that its own update assigned after its first generated value.
- An upsert or `INSERT IGNORE` of several rows runs again if its duplicates change the generated values. It is error 1235 if explicit and generated values
  conflict so often that 16 repetitions do not suffice.
- `SHOW CREATE TABLE` shows the next value on the router that has the highest range, and the end of that range on the others.
- After a forced recovery of the counter's shard, the next insert alters the table and restarts above its highest value. That reads every row unless an
  index starts with the column, as does `ALTER TABLE ... AUTO_INCREMENT`.
- The column must be part of a key, but need not be its first column. Generated values end at 2^63 - 1, also in a `BIGINT UNSIGNED` (error 1467).
  A router also returns 1467 if the remaining values of the column are in the ranges of other routers.

## Metadata

`SHOW DATABASES` includes an empty `mysql`, which dump programs need.
`DESCRIBE` and `SHOW DATABASES`, `TABLES`, `TABLE STATUS`, `COLUMNS`, `INDEX`, `CREATE DATABASE`, `CREATE TABLE`,
`CHARACTER SET`, `COLLATION` and `ENGINES` read the newest catalog, and the token then covers it. `SHOW TRIGGERS`, `EVENTS`, `PLUGINS` and `PROCEDURE` or
`FUNCTION STATUS` return no rows. Row counts, sizes and cardinalities are 0, and the engine is reported as InnoDB.

| `information_schema` tables | Content |
|---|---|
| `SCHEMATA`, `TABLES`, `COLUMNS`, `STATISTICS`, `TABLE_CONSTRAINTS`, `KEY_COLUMN_USAGE`, `CHECK_CONSTRAINTS`, `REFERENTIAL_CONSTRAINTS`, `VIEWS` | The user's databases, tables and views |
| `PARTITIONS` | One row per table, with its shard key |
| `SCHEMA_JOBS` | See [schema jobs](#schema-jobs) |
| `CHARACTER_SETS`, `COLLATIONS`, `COLLATION_CHARACTER_SET_APPLICABILITY`, `ENGINES`, `KEYWORDS` | What the server supports |
| `COLUMN_PRIVILEGES`, `COLUMN_STATISTICS`, `EVENTS`, `FILES`, `PARAMETERS`, `ROUTINES`, `TABLE_PRIVILEGES`, `TRIGGERS` | No rows |

## Syntax

Malformed text is error 1064, with the line and column. MySQL syntax that cellgate lacks is error 1235. The body of
`/*!NNNNN ... */` runs for versions up to 8.4.2; later versions and `/*M! ... */` are comments. The hints `POSITION_TOKEN`
and `MAX_EXECUTION_TIME` have an effect, and are error 1064 if malformed. `SET_VAR` is error 1235, and other hints, which change no result, are ignored.

A text statement is planned once for all values of its literals, except for those in the select list, `GROUP BY`, `HAVING`,
`ORDER BY`, type names and the arguments of `ROUND`, `TRUNCATE`, `SHA2`, `STR_TO_DATE`, `JSON_TABLE`, `UNIX_TIMESTAMP` and `NOW`. Comments do not affect this. A statement with more
than 1,024 values or 16 KiB of other text is planned each time.

## Limits

| Limit | Value | Error |
|---|---|---|
| Nesting depth of a statement; a chain of `AND` or `OR` is one level | 128 | 1473 |
| Tokens in a statement | 2,000,000 | 3170 |
| Estimated size of the views, repeated common tables and table columns in a plan; a view counts 64 bytes per character and 128 per operand or operator, for each reference | 64 MiB, or 1/32 of the router's heap | 3170 |
| Placeholders in a statement | 65,535 | 1390 |
| Databases, tables, views and accounts, each | 4,096 | 1235 |
| Columns in a table | 1,017 | 1117 |
| Columns, with those dropped or converted since `CREATE` or `TRUNCATE` | 4,096 | 1235 |
| Indexes in a table, columns in an index | 64, 16 | 1069, 1070 |
| Declared bytes in a key | 3,072 | 1071 |
| Declared bytes in a row, as MySQL counts them: `TEXT`, `BLOB` and `JSON` take at most 12 | 65,535 | 1118 |
| Characters in a name, in a comment | 64, 2,048 | 1059, 1628 |
| Encoded table definition | 128 KiB | 1235 |

## Foreign keys

As in MySQL 8.4, `REFERENCES` in a column definition is accepted and creates no key.

| Statement | Cost |
|---|---|
| `INSERT` of a child | No extra round trip. It takes a shared lock on the parent, whose shard joins the commit. Children of one parent do not wait for each other |
| `UPDATE` of a referencing column, or of a child's primary key | The same, after one round trip to lock and read the rows |
| `DELETE` or `REPLACE` of a parent; `UPDATE` of a referenced column | One round trip to lock the rows, and one to look for children. Each level of a cascade adds two or three |
| Any other write | As without the key |

The search for children asks **every shard**, unless the child's shard key is one of the referencing columns or their index is
[global](sql-schema.md#global-indexes). If parents are often deleted, declare `KEY (order_id) GLOBAL`. A parent that most writes refer to, such as a currency, makes its shard
take part in the commit of each of them.

- A cascade to over 100,000 rows from one page of parent rows is error 1235 too. Delete the children first, in batches.
- A `CHAR` child follows its `VARCHAR` parent in every collation. In `utf8mb4_0900_ai_ci`, MySQL can leave an orphan.
- The message of error 1761 does not quote the row.

## CHECK constraints and generated columns

An expression reads columns of its own row, without a table name (error 1235), and is evaluated in UTC. Metadata shows it as it was written.
`NOT ENFORCED`, `ALTER CHECK`, `DROP CHECK` and indexes on generated columns work as in MySQL.

Every write stores a generated column, a `VIRTUAL` one too. Adding or redefining one rewrites no row: existing rows compute the value when they are read.
