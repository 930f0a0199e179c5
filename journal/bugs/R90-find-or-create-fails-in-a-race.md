# R90: Sequelize's `findOrCreate` fails in a race

Verdict: open. Test: `FindOrCreateIT`, expected to fail

Found by a model tester of applications. 76 of 120 concurrent calls threw an error without a code, where all succeed on MySQL. No data is lost.

**Cause.** At `REPEATABLE READ`, the `INSERT` locks a key that the transaction has read as absent and that has changed since. The snapshot cannot move to the lock, so the primary rolls back with 1213 before the statement sees the duplicate.

**Not fixed.** Two ways were compared by reading, and neither was tried. A primary could report a duplicate without moving the snapshot, but it does not know that a write which the router computes is an `INSERT`.
Or the router could repeat the `INSERT` in a transaction that it discards, and answer 1062. That needs a transaction phase whose snapshot is lost and whose `COMMIT` succeeds.
Either way, a program that reads and then inserts inside the manual's retry loop would get 1062 where it now retries and succeeds. `findCreateFind` works.
