# Changing columns online

**Problem.** `DROP COLUMN` stopped seven of eight frameworks in a trial, and `MODIFY` three. Rows are positional text values without a version, and a point read
copies that text to the client. An `ALTER TABLE` of several clauses was lost with its router.

## Old rows

Each column has a storage index that is never reused, and a row holds a value for every index that existed when it was written. That makes dropping and moving
a change of the catalog alone. For a change of the stored text, the options were compared by reasoning:

| Option | Cost |
|---|---|
| Copy the table, as MySQL does | Twice the space, and every row and index entry through five replicas' logs |
| Add a hidden column, write both, backfill, swap | Every row through the logs, and both values stored. This was the first plan |
| **A new storage index, and a conversion of shorter rows when they are read** | No row is written. Reads of old rows convert, and the conversions become part of the format |

A row's length already says which changes came after it, so no version is needed. `ALTER TABLE ... FORCE` does the writes of the second option, and so shows its cost:
2.1 s for 100,000 rows, against 10 ms. A conversion records its target type too: after `VARCHAR` to `CHAR` to `VARCHAR`, the last type alone would bring back trailing spaces.

Copying six columns of an unchanged table, in ns of thread CPU, three alternating runs of a throwaway loop on a busy machine: 69, 78 and 57 before; 57, 49 and 52 after.

## Jobs

The catalog stores the statement's text and time, so any router can apply it in the last transaction ([atomic-alter.md](atomic-alter.md)). A job that checks rows also stores the whole future definition.
That entry had rejected this because a crashed router would block DDL; resuming and `CANCEL JOB` remove the objection. Storing only the changed columns would not serve a
`CHECK` on a column that the same statement adds. A change of the primary key would fit too, and is not built: its target would have another table id, and writers would store the converted row there.

A write that does not fit fails the job. Refusing the write instead, as PostgreSQL's `NOT VALID` does, gives errors that no serial order explains if the job later fails.
The check of existing rows takes no locks, since each later version is checked by its writer.

## Comparison with MySQL

78 values of 25 types were each converted to all 25, on both servers: 1,382 equal outcomes, 534 refusals and 34 differences. Assignment rules were the wrong guess for 23: MySQL trims trailing spaces
unless both types are `VARCHAR` with equally long length fields, and converts only integers to an `ENUM` index. Those are fixed or refused. In the other 11 both fail, MySQL with 1292 and cellgate with 1264 or 1366.
After those changes, the same matrix gives 1,377 equal outcomes, 562 refusals and the 11 differing error codes. In 202 conversions of a column with a unique global index, the row, the index and the duplicate check agreed.

At first a stored value that did not convert read as `NULL`, since the job had checked every row. A forced recovery can restore an older version, so such a read now fails with the conversion's error.
For the same reason, the initial value of an added column is converted when it is read, and not in the catalog.

Four shards of five replicas without link delay, and MySQL, each on the same three cores of a busy machine. One run of each `ALTER`, in this order; `k` has an index:

| Statement, in ms | 100 rows | MySQL | 100,000 rows | MySQL |
|---|---|---|---|---|
| `SELECT SUM(p) FROM t` | 3.7 | 0.2 | 57 | 20 |
| `ALTER TABLE t DROP x` | 7.5 | 5.4 | 35 | 8.9 |
| `ALTER TABLE t MODIFY p DECIMAL(12,4)` | 22 | 21 | 10 | 873 |
| `SELECT SUM(p) FROM t` | 8.5 | 0.3 | 70 | 28 |
| `ALTER TABLE t MODIFY q INT NOT NULL` | 54 | 19 | 484 | 405 |
| `ALTER TABLE t MODIFY k VARCHAR(20)` | 72 | 18 | 2079 | 1168 |
| `ALTER TABLE t FORCE` | 49 | 21 | 2105 | 484 |
| `SELECT SUM(p) FROM t` | 4.6 | 0.4 | 68 | 25 |
