# Queries and writes

## SELECT

Every part of a statement reads the same cut. Without `ORDER BY`, rows come in no particular order: shards answer in parallel.
`GROUP_CONCAT` and the JSON aggregates then take their values in primary key order.

A locking read that the router joins or nests can lock more rows than its `LIMIT` returns. With `SKIP LOCKED` it does so only if the join drops some of its first rows. Refused with 1235:

## Writes

A statement is atomic on all its shards. An `UPDATE` of the shard key moves its rows, at the cost of a [global index](sql-schema.md#global-indexes).
In an upsert that is error 1235, unless the table has one.

A write with a `SELECT`, a join or a subquery reads all its source rows first, and they must fit the [statement's memory](#limits). As in InnoDB,
it takes shared locks on the tables that it only reads. At `READ COMMITTED`, `INSERT ... SELECT` and the subqueries of a one-table `UPDATE` read a snapshot instead.
Give `INSERT ... SELECT` an `ORDER BY` where generated ids or duplicates depend on the order.

Writes are strict under every `sql_mode`: without `IGNORE`, an invalid value is an error. The OK packet has MySQL's affected rows, insert id, info
text and warning count. `SHOW WARNINGS` lists up to 1,024 conditions. In the messages of an `UPDATE`, "at row" counts the examined rows, and is left out
if several shards change them. With a join it can be missing too.

An autocommit write that fits one page of one shard is one request to that shard's primary. An `UPDATE` or `DELETE`
first collects the primary keys of its rows, which takes one more round trip, if it has a `LIMIT` over several shards,
an `ORDER BY` that no index gives, or if it changes a column that orders its scan.

Writers of one row wait for each other, whether they find it by a key or by a scan. A deadlock is the retryable error 1213, as is, at `REPEATABLE READ`,
a lock on a changed row after [a change to what the transaction read without a lock](consistency.md#isolation-of-read-write-transactions).

## Dumps

After a refusal, every later statement of the dump gets 9006, so the program exits with an error.

| Case | Notes |
|---|---|
| `--lock-all-tables`, `--source-data`, `--flush-logs`, `--tab`, `--compatible`, `--skip-quote-names`, `--default-character-set=binary`, `mariadb-dump --skip-opt` | Fail |
| `--skip-lock-tables` | Leave it out: no table is locked anyway, and with it the programs exit with 0 if the connection breaks during their last `SHOW TABLES` |
| `--set-gtid-purged=ON` or `COMMENTED` | `mysqldump` prints an error and no table, yet exits with 0, as it does for a MySQL server with `gtid_mode = OFF`. Omit the option |
| `--no-autocommit` | Loads each table in one transaction, so the restore of a table over [that limit](sessions.md#limits) fails with 1197. Dump with `--skip-no-autocommit`, or delete the `autocommit=0` lines |
| From MySQL | Use `--databases`: MySQL's system tables do not load. `GTID_PURGED` and histograms are ignored |
| `FLOAT` values | Have all their digits, unlike in MySQL's dumps |
| To MySQL | MySQL needs an index that starts with the `AUTO_INCREMENT` column (error 1075). Add it before the dump. A table of about 200 string columns or more needs `innodb_strict_mode = OFF` there (error 1118) |
| Rows and keys above MySQL's size limits | Load into cellgate only. `CREATE TABLE` accepts them while `unique_checks` and `foreign_key_checks` are 0, which every dump sets unless it is `--compact` |

## Routing and indexes

A scan seeks with `=`, `IN` and `IS NULL` on an index's leading columns, and then with a range or `LIKE 'prefix%'` on
the next. An `OR` of such conditions on one index is a set of seeks. A secondary index continues with the primary key's
columns. The index also serves `ORDER BY` and `GROUP BY` in either direction, and a lone `MIN` or `MAX`. Rows are not
read if the index has every needed column and those are numbers, dates or `ENUM`s that no string precedes in the key.

Within a table, the planner prefers a unique key, then more equalities, then bounds, then the requested
order. Use an index hint where that is wrong, such as for `LIKE '%word%'` on an indexed column.

`ANALYZE TABLE orders` scans the table on replicas, and stores its row count and each column's number of distinct values, which decide the join order.
It needs admin rights, and nothing repeats it: run it after a load. A table without statistics counts as a million rows.

## EXPLAIN

`EXPLAIN` returns one row per table, in join order, without running the statement.

```
mysql> EXPLAIN SELECT * FROM orders WHERE seller_id = 3 ORDER BY created DESC LIMIT 20;
table   index      access  shards  copies                   details
orders  by_seller  range   0,1     shard-0-a-1,shard-1-a-0  descending; merge; limit
```

`access` is `key` (at most one row), `keys`, `range` or `all`. `copies` are the replicas that the statement would use now.

| Detail | Where | Meaning |
|---|---|---|
| `point read` | node | One `get`, whose bytes are copied to the client |
| `filter`, `index only`, `descending`, `left join`, `lock` | node | How the table is scanned |
| `global lookup` | both | `shards` are those of a global index's entries, which name the shards to scan |
| `first row` | node | One row of each shard decides `MIN` or `MAX` |
| `aggregate` | both | Nodes send partial groups, and the router holds all groups |
| `streaming aggregate` | both | The index has the groups in order, so the router holds two |
| `merge` | router | Merges shards that are already in order |
| `top-N sort` | both | Nodes and the router keep `OFFSET` + `LIMIT` rows |
| `sort`, `distinct` | router | Holds every row, or every distinct key |
| `limit`, `having` | router | With `limit`, nodes also stop early |
| `modify while scanning`, `modify by collected keys` | both | An `UPDATE` or `DELETE` in one pass, or in two |
| `modify in the router` | router | Reads whole rows, and sends each shard its changes |

For a statement with operators in the router, `details` has the plan tree: each operator above its inputs, and then the subqueries. An `exchange` is a program on
the shards. `EXPLAIN ANALYZE SELECT ...` runs the query, and returns each operator's `rows`, `executions`, `shards` and `time_ms`, which includes its inputs' time.

## Limits

Results are streamed in pages, and the router fetches the next ones only as the client reads. Each page is one round
trip, so run large scans as autocommit statements or in read-only transactions, on local replicas. In a read-write
transaction they run on primaries, which are usually in another site. A query with `ORDER BY`, `GROUP BY` or locks holds at least one row of every
shard at once, which must fit the memory below.

For MySQL Connector/J, a result that follows a write in the same transaction is stored whole before its first row is sent, within the [limits of cursors](sessions.md#limits).
From 256 KiB it goes to a file in the router's `java.io.tmpdir`. `KILL QUERY` and timeouts apply only until it is stored.

| Limit | Value | Beyond it |
|---|---|---|
| Memory of one statement in the router: pages, sorted rows, groups, distinct keys, rows to write | 256 MiB, or a sixth of the router's heap if that is less | Sorts, groups, `DISTINCT`, set operations and joins spill to disk from 1/32 of it; a hash table that is reused, from half. Error 3170 for what cannot: one window partition, one group's distinct or JSON values, the keys of a `NOT IN` or a recursive `UNION DISTINCT`, and rows to write |
| Spill file of one statement, in the router's `java.io.tmpdir`. It has no name, so nothing is left behind | 16 GiB, and 32 GiB for all | Error 1114 |
| That memory, the syntax trees, and the strings and collation keys in computation, of all statements of a router. A token counts 72 bytes while it is parsed, then 32, and the text twice; a dump's 1 MB `INSERT` of small numbers counts about 50 MB | A third of its heap | Error 9002, or 3170 if one statement needs more |
| Page | About 1,024 keys visited or 256 KiB of rows on a replica, and four times that on a primary; less with many shards, large expressions or long searches | The next page |
| Stored row | 20 MiB | Error 1118 |
| Strings that one row's expressions, or all rows of an `INSERT`, copy and compute. A search counts a sixteenth of the product of its lengths | 96 MiB | Error 3170 |
| Steps of one row's expressions. A comparison or function counts one for two characters that it reads, and a search up to nine for each pair that it compares. A collation adds up to eight for each differing character of a comparison; a long sort, group or distinct key counts two for a Latin letter and 8 to 16 for other scripts | 2^26 | Error 3170 |
| Tokens of a JSON document in a comparison, `->`, `JSON_EXTRACT` or `JSON_LENGTH` | 2,000,000 | Error 3170 |
| Members of a JSON object and of the objects around it | 1,000,000 | Error 3170 |
| Tables in a join | 61 | Error 1116 |
| Tables in a statement | 1,024 | Error 1235 |
| `SELECT`s without `FROM` in a statement, as in a `UNION` of constant rows | 10,000 | Error 1235 |
| Total size of a statement's joins. One of n tables and c conditions counts (n - 1)(c + 4n) | 80,000 | Error 1235 |
| Result columns, aggregates, sort keys and group keys | 4,096 each | Error 1117 |
| Conditions joined by `AND` in `WHERE` and `ON` | 1,024 | Error 1235 |
| Combinations of `IN` lists on several columns of an index | 10,000 | Later lists filter instead of seeking |
