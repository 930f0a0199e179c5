# F60: A dump with `--no-autocommit` does not restore a large table

Verdict: fixed. Tests: `LargeRestoreIT.dumpWithoutAutocommitRestores`, `TableLoadTest`

Found by a model tester of the operator's commands, with 500,000 narrow rows, and also present in 8202c94. The restore dropped the table, and then failed with 1197. Recent releases of `mariadb-dump` appear to set the
option by default; only 10.11, which does not, was run.

**Cause.** Such a dump loads each table in one transaction. A transaction is held in the primaries' memory, and that limit is what keeps a node alive (N42).

**Fix.** With cluster version 8, the router [stores that transaction in parts](../dump-table-locks.md#a-table-in-one-transaction) behind the dump's table lock, and empties the table if it does not commit. Two earlier rounds had rejected parts, because they would commit half of a transaction.
A key change now also moves a table's lock to its new id.

**Limit.** The transaction stays whole, and so limited, if the table had rows, or the dump has no `LOCK TABLES`. The first needs `--no-create-info`, which drops nothing; the second needs `--skip-add-locks` or `--compact`.

After a restore to a point during a load, the parts stay stored until a statement names the table, but nothing reads them. On real processes an export was refused, the first child insert got 1027, and the table was then empty (one run). See also [R192](R192-load-commits-a-cascade.md).

**Cost.** Two more catalog changes and one read of all shards for each table with several `INSERT`s. A rollback also ends the table's lock.
