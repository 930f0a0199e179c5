# R45: An upsert that meets two keys updates another row than in MySQL

Verdict: fixed. Test: `replaced_columns.txt`

Found by model testers of constraints and of schemas.

**Cause.** Writes checked keys in the stored order, which `ALTER TABLE` did not sort again, and which ignored virtual columns. Parents were checked after all unique keys.

**Fix.** `IndexOrder` is the only ranking, for metadata, writes and foreign keys: unique, not null, no prefix, not virtual, as twelve keys on MySQL 8.4.2 showed. A duplicate now first checks the foreign keys of its index and earlier ones.

Writes sort when they run. Sorting only in `ALTER TABLE` would leave stored tables wrong, and sorting a decoded definition could make an old and a new process disagree on a position.

The plan was to copy which alterations make MySQL sort again. There is no such list: after an in-place `ADD UNIQUE`, InnoDB checks the new key last, through `FLUSH TABLES` too, and first after a restart or an instant `ADD COLUMN`.
So the order of `SHOW CREATE TABLE` is always one of MySQL's, and a table now behaves like its restored dump.

**Left.** A row that is its own parent through a later key is accepted, and is 1452 in MySQL. No orphan results, and the manual lists it.

**Cost.** A table with over two indexes sorts them once per page of a write; not timed alone. An upsert that meets a duplicate locks the parents of earlier keys, as in InnoDB.
