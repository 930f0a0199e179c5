# N18: A second ALTER TABLE ... AUTO_INCREMENT repeats the ids of existing rows

Verdict: fixed. Test: `IdCounterTest.secondResetContinuesAboveExistingRows`

Found by a model tester of SQL. After `AUTO_INCREMENT = 5000000` and then `= 1`, the next id was 1.

**Cause.** A reset skipped the scan for the highest id if the stored counter was below the new start, and deleted that counter. The second reset took the
missing counter for an empty table.

**Fix.** Every reset of an existing table scans. Keeping the old counter would not have repaired tables that were already altered. The reset record has a new
version, and one of the old version also needs a scan, which only raises the counter (`counterThatAnEarlierReleaseResetTooLowIsRepaired`). The old record does not tell a
`CREATE TABLE` from an `ALTER TABLE`, so this includes healthy tables.

**Cost.** One scan per `AUTO_INCREMENT = n`, and one per table at its first insert after the upgrade. It reads one row per shard if an index starts with the column, and else all rows.
