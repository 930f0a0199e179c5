# R26: After `MODIFY ... NOT NULL`, `export --since` writes corrupt Parquet files

Verdict: fixed. Test: `IncrementalExportIT.incrementAfterRandomWritesAndDdlIsRefusedOrGivesTheNewerExport`

Found by a model tester of reports and schema changes. Rows with NULL were deleted and their column became `NOT NULL` between two named cuts. The increment exited with 0, and DuckDB could not read it. With `BIT(1)` it read shifted values.

**Cause.** `TablePlan.checkComparable` ignored nullability. A deleted row has its old NULL, for which a required Parquet column wrote neither a level nor a value.

**Fix.** An increment needs equal exported columns at both cuts, including nullability and order ([R27](R27-since-accepts-moved-column.md)). `ParquetColumn` also fails on a NULL in a required column.

**Cost.** A change from `NOT NULL` to `NULL`, whose increment was right, now needs a full export too.
