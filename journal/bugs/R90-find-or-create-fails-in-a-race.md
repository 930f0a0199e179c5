# R90: Sequelize's `findOrCreate` fails in a race

Verdict: fixed. Test: `FindOrCreateIT`

Found by a model tester of applications. 76 of 120 concurrent calls threw an error without a code, where all succeed on MySQL. No data was lost.

**Cause.** At `REPEATABLE READ`, the `INSERT` locks a key that the transaction has read as absent and that has changed since. The snapshot could not move to the lock, so the primary rolled back with 1213 before the statement saw the duplicate.

**Fix.** A plain `INSERT ... VALUES` reads only keys that it locks, and returns no row. Its batches leave the snapshot where it is, and report the position of the newest row that they read (`StatementOptions.defersMove`).
If the statement succeeds, the router then moves the snapshot there, with the usual validation. If it fails, the snapshot stays, as in InnoDB.
The token covers the duplicate once the transaction has ended, and the router's other connections see it at once, which Sequelize needs.

Never moving the snapshot was rejected by reading: an index entry of the snapshot could lead to the transaction's own new row.

**Cost.** A program that reads and then inserts inside a retry loop gets 1062, as on MySQL, where it retried after 1213. After 1062 the snapshot lacks the duplicate, as on MySQL.
A successful `INSERT` whose key or parent has changed since the snapshot can take one more round trip. The fix needs cluster version 8.
