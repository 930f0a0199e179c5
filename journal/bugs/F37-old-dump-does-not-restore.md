# F37: A dump of the previous release does not restore

Verdict: fixed. Test: `LargeTableRestoreTest`, `TableDefinitionIT.largeRecordLoadsWithoutInnodbStrictMode`

Found by a model tester of this round's fixes. The dump of a table with five `VARCHAR(4000)` columns ran its `DROP TABLE`, and then stopped with 1118.
A stress test could no longer create its tables of 200 `VARCHAR(40)` columns.

## Cause

[N69](N69-unloadable-table-definitions.md)'s fix applied MySQL's size limits to every new table, although earlier releases accepted larger ones and the storage needs no such limit.

## Fix

`CREATE TABLE` skips the limits while `unique_checks` and `foreign_key_checks` are off, as in a dump file. A table above a limit can be altered freely.
InnoDB's limit of 8,125 bytes is gone: MySQL loads such a table with `innodb_strict_mode` off.

## Cost

That part of N69's fix. A dump taken with `--compact` does not set the two variables, so whoever loads a larger table from it must.
