# R19: `CREATE TABLE ... SELECT` hides its implicit commit

Verdict: fixed. Test: `ImplicitCommitErrorTest.failedCopyOfRowsReportsTheCommit`, `failedCopyOfRowsLeavesNoTransactionOpen`

Found by a model tester of drivers. The copy of the rows got 1205 after the open transaction had committed, and the manual's retry loop credited an account twice.

**Cause.** Only the phase `Committed` remembered the commit, and the statement's insert replaced that phase.

**Fix.** `TransactionState` remembers the commit until the statement's response, whatever the phase is, so a retryable error becomes 9007. A failed copy also rolls back the transaction that it opened with autocommit off, and an exception between the steps drops the unfinished table.

**Cost.** None.
