# F23: One ALTER TABLE fills two CURRENT_TIMESTAMP columns with different times

Verdict: fixed. Test: `IndexBuildTest.fillsAddedColumnsWithOneTimestamp`

Found by a model tester of B17's fix, which caused it. The statement's last transaction applied the clauses again and read the clock again, and only indexed
columns got their first value back. The clock is now read once per statement, which also made that restoration unnecessary. There is no cost.
