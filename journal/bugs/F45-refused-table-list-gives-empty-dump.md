# F45: mysqldump exits with 0 and no table when the output budget refuses SHOW TABLES

Verdict: fixed. Test: `DumpSnapshotTest.showTablesThatExceedsOutputBudgetEndsWithThatTable`

Found by a model tester of the fix of N36, which reopened N10. The row that makes a dump program notice a failed `SHOW TABLES` went through the budget that had just refused a row, so the client got
an error packet, which it takes for an empty database. That row is now written outside the budget, at a cost of 23 bytes.
