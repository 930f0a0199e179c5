# R144: After a forced recovery, a column that was added and then restricted gives wrong answers

Verdict: fixed. Tests: `CatalogRepairTest.findsNullInAColumnWhoseAdditionAndRestrictionWereLost`, `readsNullIfTheInitialValueOfALostColumnViolatesItsType`, `undoesARestrictionThatFollowsALostConversion`, `lostKeyChangeStoresNoNullInANewerNotNullColumn`

Found by a model tester of the fix of [R111](R111-recovered-rows-violate-column-type.md), which misses it; 7db1afcd has it too. A shard lost `ADD`, the backfill and `MODIFY ... NOT NULL`. `IS NULL` then selected none of its 12 NULLs. A default of 5000000000 likewise stayed in an `INT`.

**Cause.** `TableBuilder.admitRowsOf` skipped a column that the older definition lacks, whose rows read `absentValue`. Two siblings: it skipped a column with a lost conversion, although a later change can narrow the converted type, and `LostCopy` checked no newer column.

**Fix.** The repair replaces an absent value that does not fit by NULL, and makes the column nullable if that value is NULL. No row of an intact shard reads such a value, since the job of the `MODIFY` would have failed.
After a lost conversion, it compares the type with that conversion's target.

**Failed attempt.** A checking conversion, as in R111, made every row of the shard fail `UPDATE` too ([K44](K44-recovered-row-fails-its-conversion.md)).

**Cost.** The operator fills the column again, and repeats the `MODIFY`.
