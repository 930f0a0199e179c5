# R223: A refused SELECT GET_LOCK leaves its transaction open

Verdict: fixed. Test: `NamedLockTest.refusedCallRollsBackTheOpenTransaction`

Found by a model tester of clients; 7db1afcd has it too. While the lock's shard had no quorum, `SELECT GET_LOCK` got 9003 in a read-write transaction. The manual says that 9003 rolls back,
but the transaction stayed open. A retry without `ROLLBACK` committed it through its `BEGIN`, and so applied its `UPDATE` twice.

**Cause.** Each `SELECT` without tables counted as a statement that drivers send on their own, whose error keeps the transaction.

**Fix.** One that calls a named lock function is classified like `DO` and `SET`. Its refusal rolls back, and arrives as 1213.

**Cost.** A client can no longer catch that refusal and commit the same transaction: its `COMMIT` gets 1213. That also holds for `RELEASE_LOCK`.
