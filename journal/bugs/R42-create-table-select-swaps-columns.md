# R42: `CREATE TABLE ... SELECT *` beside DDL swaps columns

Verdict: fixed. Test: `TemporaryTableTest.copyFailsIfItsSourceChangesAfterTheColumnsWereChosen`

Found by a model tester of schema changes. In 6 of 6 rounds, a concurrent `MODIFY ... AFTER` made the copy exchange two columns.

**Cause.** The query was planned once for the new table's columns, and again for the insert, with a newer catalog.

**Fix.** The insert's plan must have the same versions of all tables and views as the first. Otherwise the statement gets 1412, and leaves no table.

**Cost.** That statement must be repeated, where MySQL makes the other one wait.
