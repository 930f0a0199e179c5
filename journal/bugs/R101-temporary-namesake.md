# R101: A temporary table and its permanent namesake fail a transaction

Verdict: fixed. Test: `TemporaryTableTest.transactionUsesTemporaryTableAndViewOfItsNamesake`

Found by a model tester of reports. A transaction that used a temporary table, and a view of the table that it hides, got 1412 in every attempt.

**Cause.** The used versions were keyed by the visible name.

**Fix.** They are keyed by the stored name.

**Cost.** None.
