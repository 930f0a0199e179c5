# R15: At READ COMMITTED, an upsert with a subquery overwrites the commit for which it waited

Verdict: partly fixed. Test: `StatementCutScenarioTest`; for the open part, `StatementCutIT.upsertWithoutADuplicateIgnoresTheErrorOfItsSubquery`

Known issue: a subquery in `ON DUPLICATE KEY UPDATE` also runs if no row is a duplicate, so its error, such as 1242, fails an insert that MySQL accepts. Nothing is written.

Found by a model tester of constraints. `ON DUPLICATE KEY UPDATE total = (SELECT SUM(amount) ...)` stored a sum that lacked the rows of the transaction for whose lock it had waited.

**Cause.** The subquery runs before the duplicate is locked, and its shared locks covered no gaps.

**Fix.** That of [R14](R14-locking-statement-sees-half.md): the subquery's ranges stay locked until the statement ends.

**Cost.** A transaction that holds the duplicate and then inserts into the subquery's range deadlocks with the upsert, as it does at `REPEATABLE READ`. MySQL lets both succeed.

**Open.** The subquery's error is not deferred until a row needs its value.

**Attempt.** [`deferred-upsert-subquery-error.patch`](../alternatives/deferred-upsert-subquery-error.patch) catches 1242, runs the upsert with NULLs, and raises the error if a row was a duplicate.
The plain case then agrees with MySQL, with and without a duplicate. But one query computes the subqueries of `VALUES` and of the update, so two of five statements stored NULL, where MySQL stores 3 or gives 1242.
`INSERT ... SELECT` still failed. A fix needs an error for each value, which the nodes' program cannot carry. It was not kept.
