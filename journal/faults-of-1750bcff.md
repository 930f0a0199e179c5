# Wrong answers and refusals of release 1750bcff

Model testers found these. Each expected result was taken from MySQL 8.4.2 again. [export-to-s3.md](export-to-s3.md) and [R203](bugs/R203-suspended-peers-refute-revert.md) have two more.

## A view's copy read the original tables

A view is stored as its text, and `SHOW CREATE VIEW` printed that. So `FROM shop.items` stayed in a dump that was loaded as `shop_copy`.
MySQL omits the database if it is the current one and the view needs no other, and otherwise names every database. `QualifiedQuery` does both by editing tokens.
Printing the syntax tree would need a printer for every expression. A result column that is named by its text gets that name as an alias, and a table that a common table would hide keeps its database.
The same edit lets `CREATE VIEW other.v` name tables of the current database.

`SQL SECURITY DEFINER` now raises a warning, and a reader's error names the cause. Refusing it would stop every MySQL dump that has a view.

## Rows with an invalid generated value

The tester expected error 1048 from an `UPDATE` of another column, and the first repetition on MySQL succeeded. **MySQL's result depends on its binary log.**

| After `INSERT IGNORE` stored an invalid value | Default | `binlog_row_image = MINIMAL` | `--skip-log-bin` |
|---|---|---|---|
| `UPDATE` of another column | Error | Success | Success |
| The same, with an index on a virtual column | Error | Not run | Error |
| Upsert | Error | Not run | Error |

cellgate now follows the default, at the cost of evaluating each generated column once for each updated row. The differential tests run MySQL without a binary log, which is why they missed it.
The check is separate from the derived assignments, because those decide whether a plan must maintain indexes.

MySQL adds a `VIRTUAL` column without computing it, and reads give the nearest valid value. The job here still reads every row, but fails only for a value that no read could return, such as a zero date.
`ConstraintTest.eitherJobOrViolatingWriteFailsAtEveryStep` therefore adds a `STORED` column now.

## Large transactions waited for those that waited for them

`bin/simulate --seed 572 --nodes-per-site 2` failed `Liveness` on 1750bcff. The first guess was the lock backlog of [K19](bugs/K19-deadlock-lasts-40-seconds.md).
But nothing moved for up to 4.3 s, the wait-for graph had no cycle, and its root had a request outstanding on a node that answered one request each second.

The seed gives nodes so little memory that every transaction is large. Above the limit only the oldest runs, and one that is idle for 1 s yields to the next.
Each older transaction ran one batch and then waited for the root's locks, so the root waited 1 s for each. With default limits this takes several transactions of megabytes that conflict.

| Rule, in seed 572 | Longest wait for memory | Waits over 2 s | The run ends at |
|---|---|---|---|
| 1750bcff | 15.3 s | 49 | Fails at 42 s |
| After 1 s in which no large transaction makes progress, all that waited run one batch | 8.1 s | 49 | 34 s |
| A transaction that blocks a lock's first waiter on that shard does not wait | 15.5 s | 45 | 33 s |
| **Both** | 4.9 s | 28 | 29 s |

Each rule changes the schedule from its first effect on, so these are single, different runs. `BulkTransactionsTest` has each rule alone.

## Dumps

`SET NAMES binary` makes every string whose collation comes from the connection a binary one. Treating it as `utf8mb4_0900_bin` would have been enough for `myloader`, and wrong for `CHAR_LENGTH` and `UPPER`.
`VariablesTest` now expects MySQL's 1253 for `SET NAMES utf8mb4 COLLATE binary`, instead of 1231.

A dump's `LOCK TABLES` waits for another dump. It polls the router's cached catalog, because each attempt is a DDL transaction on every shard.
Two cases of `TableLockTest` that expected an immediate error now set `lock_wait_timeout = 1`, and one expects 1205 instead of 1027.

On real processes, `mysqldump shop | mysql shop_copy` gave a view that read the copy. `myloader` 0.10 loaded 100,000 rows with JSON, binary and four-byte text in 7 s, with the source's checksum, and their estimated count was 121,129.
It still reports an error for each view, because it first creates a placeholder table with `ENGINE = MyISAM`. The view is created all the same.

## The log at a cluster's start

Every clock starts at the position of its disk or of the cluster's creation, so each node that starts later than another sees a step. The alarm stays, since a revert looks the same. A step before the process has a sample of any peer is now logged as the first contact. Restarted nodes, which load their samples, still logged the old message in two of four cases.
