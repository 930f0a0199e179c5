# R27: `export --since` accepts moved and dropped columns

Verdict: fixed. Test: `IncrementalExportIT.incrementAfterRandomWritesAndDdlIsRefusedOrGivesTheNewerExport`

Found by a model tester of exports. After `MODIFY fee ... AFTER id`, the manual's positional `UNION ALL` exchanged two columns of every changed row.

**Cause.** `TablePlan.checkComparable` looked up each newer column by name, and compared neither their order nor their count.

**Fix.** The selection must give the same columns, in the same order, and the same primary key at both cuts. Columns that `--columns` omits may still change.

**Cost.** Such a table needs one full export.
