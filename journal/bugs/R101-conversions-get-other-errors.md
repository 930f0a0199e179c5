# R101: Conversions of columns get other errors than in MySQL

Verdict: fixed. Tests: `replaced_columns.txt`, `differences.txt`

Found by a model tester of reports. This is the part of R101 that concerns `ALTER TABLE`.

- A shorter `BINARY` or `VARBINARY` gave 1406 instead of 1265, and a `DATETIME` that rounds beyond 9999 gave 1292 instead of 1441. `ColumnConversion` now has both.
- MySQL stores the current time for a `NULL` that becomes `TIMESTAMP NOT NULL`. Rows convert when they are read, so that is error 1235 instead of 1138.
- With `foreign_key_checks = 0`, MySQL converts a parent and its child one at a time. Their keys and shard hashes would differ in between, so that is error 1235 with the steps to use, instead of 3780.

**Cost.** None.
