# F146: A transaction that reads and then updates a frequently written row can fail in every retry

Verdict: open. Test: `HotRowRetryScenarioTest.retryCommitsAtRepeatableRead` (expected to fail)

Found by a model tester of clients, on fa36eac2. The manual's retry loop ran `SELECT price` and `UPDATE ... SET stock = stock - 1` on one row, which eight other clients updated 75 to 123 times a second.
On an overloaded host, 6 of 6 clients got 1213 in all 100 attempts. With `FOR UPDATE`, at `READ COMMITTED` and on MySQL, every first attempt committed.

**Cause.** Each attempt is the would-be lost update of [B16](B16-conflicts-where-innodb-commits.md): another commit changes the row between the read and the lock.
Each is a documented and complete rollback, and no bound on their number is promised.

**Rejected.** Validating only the columns that were read would not help an ORM, which loads whole rows. Committing as InnoDB does would permit lost updates.

**Change.** The retry rule and the README's limits name the case and its remedy.
