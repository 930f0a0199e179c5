# R15: At READ COMMITTED, an upsert with a subquery overwrites the commit for which it waited

Verdict: partly fixed. Test: `StatementCutScenarioTest`; for the open part, `StatementCutIT.upsertWithoutADuplicateIgnoresTheErrorOfItsSubquery`

Known issue: a subquery in `ON DUPLICATE KEY UPDATE` also runs if no row is a duplicate, so its error, such as 1242, fails an insert that MySQL accepts. Nothing is written.

Found by a model tester of constraints. `ON DUPLICATE KEY UPDATE total = (SELECT SUM(amount) ...)` stored a sum that lacked the rows of the transaction for whose lock it had waited.

**Cause.** The subquery runs before the duplicate is locked, and its shared locks covered no gaps.

**Fix.** That of [R14](R14-locking-statement-sees-half.md): the subquery's ranges stay locked until the statement ends.

**Cost.** A transaction that holds the duplicate and then inserts into the subquery's range deadlocks with the upsert, as it does at `REPEATABLE READ`. MySQL lets both succeed.

**Open.** The subquery's error is not deferred until a row needs its value. That was not attempted; two designs were only compared by reading.
Sending the error to the nodes as a value needs a new operator and program form. Continuing as a plain `INSERT` would continue after a failed query, whose locks may be unconfirmed.
