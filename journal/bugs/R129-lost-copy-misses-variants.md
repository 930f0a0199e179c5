# R129: The repeated copy of a lost key change stores invalid rows, and skips some key changes

Verdict: fixed. Tests: `CatalogRepairTest.lostKeyChangeCopiesNoRowThatViolatesItsColumns`, `keepsTheRowsOfALostKeyChangeWithAPrefix`, `keepsTheRowsOfALostKeyChangeAfterFourLaterJobs`

Found by a model tester of archives, on real processes, after a forced recovery from an image older than a key change. Rows had NULL in a `NOT NULL` or primary key column, or 5000000000 in an `INT`. The fix of [R11](R11-key-change-then-old-image.md) caused that.

**Cause.** `LostCopy` expected an error for a row that does not fit, but encoding a row checks neither nullability nor range.

It also copied nothing if the new key had a prefix, or if four later jobs had replaced the key change in the table's list of jobs: 19 of 40 rows were left, as in 7db1afcd.

**Fix.** A row that does not fit the new key is not copied, and the repair adapts the other columns. R11 has the details, and what cannot be recovered.

**Cost.** The rows that do not fit the key are lost; restore them from a backup.
