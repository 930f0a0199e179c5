# R144: After a forced recovery, a column that was added and then restricted gives wrong answers

Verdict: open. Test: `CatalogRepairTest.findsNullInAColumnWhoseAdditionAndRestrictionWereLost` (expected to fail)

Found by a model tester of the fix of [R111](R111-recovered-rows-violate-column-type.md), which misses it; 7db1afcd has it too. A shard lost `ADD`, the backfill and `MODIFY ... NOT NULL`. `IS NULL` then selected none of its 12 NULLs. A default of 5000000000 likewise stays in an `INT`.

**Cause.** `TableBuilder.admitRowsOf` skips a column that the older definition lacks, whose rows read `absentValue`.

**Fix left to try.** Make such a column nullable if that value is null, and add the checking conversion if it does not fit.
