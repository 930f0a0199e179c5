# X-commit: A dump or TRUNCATE during an index rebuild loses the index

Verdict: fixed. Test: `CatalogRepairTest.damagedIndexStaysInTheTableDefinition`

A model tester suspected the dump by reading, and the test reproduced it. While a forced recovery's rebuild ran, `SHOW CREATE TABLE` omitted the index, so a dump lacked the unique key.
The search for the same mistake found that `TRUNCATE` and `CREATE TABLE ... LIKE` dropped it, and the table then accepted duplicates (`emptyCopyEnforcesDamagedUniqueIndex`).

**Cause.** These took every unreadable index for one whose first build had not ended.

**Fix.** A damaged index is part of the definition and of the constraints in `information_schema`. In an empty copy it is readable at once.

**Cost.** None. A dump whose rows have duplicates in such a key now fails to load.
