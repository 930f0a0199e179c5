# N10: After one refusal, a dump exits with 0 and is empty or inconsistent

Verdict: fixed. Test: `DumpSnapshotTest.failedShowTablesListsTableWhoseStatementsFail`, `DumpSnapshotTest.dumpCannotContinueAfterRefusal`

Found by a model tester of backups, while the router's query memory was full.

## Cause

Both dump programs take an error of `SHOW TABLES` for an empty database. The 9002 also ended their snapshot, and the next `USE` opened another.

## Fix

After a refusal, a denied statement or any failed `SHOW TABLES`, every statement of a dump program gets 9006.

That is not enough, and neither is closing the connection: with `--skip-lock-tables`, `SHOW TABLES` is the program's last statement. So a failed one returns one
table that does not exist. The program asks about it, and reports the 9006 with its cause.

A proxy then failed each statement in turn, for three programs and six sets of options. It showed that `mariadb-dump` sends `SHOW TABLES LIKE '%'`, which my
first fix had missed, and that an error of `SHOW CREATE DATABASE` is ignored too.

`--all-databases` listed the databases before its snapshot began, so it missed a table that moved to a new database meanwhile. The snapshot now begins at
`SHOW DATABASES` (`DumpSnapshotTest.listOfDatabasesBelongsToSnapshot`).

## Cost

A dump fails after a refusal that it could have survived. No server can help if the connection itself breaks during the last `SHOW TABLES` of a dump with
`--skip-lock-tables`: the program exits with 0. It exited with an error in every other tested case.
