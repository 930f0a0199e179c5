# R129: The repeated copy of a lost key change stores invalid rows, and skips some key changes

Verdict: partly fixed. Test: `CatalogRepairTest.lostKeyChangeCopiesNoRowThatViolatesItsColumns`

Found by a model tester of archives, on real processes, after a forced recovery from an image older than a key change. Rows had NULL in a `NOT NULL` or primary key column, or 5000000000 in an `INT`. The fix of [R11](R11-key-change-then-old-image.md) caused that.

**Cause.** `LostCopy` expected an error for a row that does not fit, but encoding a row checks neither nullability nor range.

**Fix.** A row that does not fit the newest definition is not copied.

**Still open.** Nothing is copied, and the log does not name the table, if the new key has a prefix, or if four later jobs have replaced the key change in the table's list of jobs: 19 of 40 rows were left. Release 7db1afcd loses those rows too. Seen once: a row whose shard key was updated after the image returned in its old version, as a duplicate that the log names. `CatalogRepairTest.keepsTheRowsOfALostKeyChangeAfterFourLaterJobs` is expected to fail.

**Cost.** The rows that do not fit are lost; restore them from a backup.
