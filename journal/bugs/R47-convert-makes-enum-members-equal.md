# R47: CONVERT TO can make two ENUM members equal

Verdict: fixed. Tests: `replaced_columns.txt`, `RandomAlterationIT`

Found by a model tester of reports. `'Mb'` and `'MB'` became equal, so an index found one row and a scan two, and the dump did not load.

**Cause.** `ColumnBuilder.convertTo` built the type without the checks of a declared one.

**Fix.** It calls `TypeNames.resolveEnum`, which gives 1291, or 1235 for a member that the character set lacks.

**Cost.** None.
