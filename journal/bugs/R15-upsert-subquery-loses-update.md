# R15: At READ COMMITTED, an upsert with a subquery overwrites the commit for which it waited

Verdict: partly fixed. Test: `StatementCutScenarioTest`

Found by a model tester of constraints. `ON DUPLICATE KEY UPDATE total = (SELECT SUM(amount) ...)` stored a sum that lacked the rows of the transaction for whose lock it had waited.

**Cause.** The subquery runs before the duplicate is locked, and its shared locks covered no gaps.

**Fix.** That of [R14](R14-locking-statement-sees-half.md): the subquery's ranges stay locked until the statement ends.

**Cost.** A transaction that holds the duplicate and then inserts into the subquery's range deadlocks with the upsert, as it does at `REPEATABLE READ`. MySQL lets both succeed.
