# R139: The archive of a standby cannot be restored after an index build and the end of its table

Verdict: fixed. Test: `UnknownEntryTest.skipsUnknownIndexesOfATableOnceItsDefinitionIsDeleted`

Found by a model tester of archives, on real processes. A paused standby caught up over a key change, or over `ADD KEY` and `TRUNCATE`. A restore of the standby's own archive then failed with "the catalog has no index 2 of table 1", although `verify` passed. Release 7db1afcd has it too.

**Cause.** A standby commits many source transactions as one, with only the last value of each catalog key. That transaction had the entries of an index and the deletion of its table, but no definition with the index.

**Fix.** Once a restore has read the deletion of a table's definition, it skips the entries of that table's unknown indexes. The fix is in the reader, so existing archives become restorable.

**Cost.** None measured. An unknown index of a table that still exists remains an error.
