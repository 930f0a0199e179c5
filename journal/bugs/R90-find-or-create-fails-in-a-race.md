# R90: Sequelize's `findOrCreate` fails in a race

Verdict: fixed. Test: `FindOrCreateIT`

Found by a model tester of applications. 76 of 120 concurrent calls threw an error without a code, where all succeed on MySQL. No data was lost.

**Cause.** At `REPEATABLE READ`, the `INSERT` locks a key that the transaction has read as absent and that has changed since. The snapshot could not move to the lock, so the primary rolled back with 1213 before the statement saw the duplicate.

**Fix.** A plain `INSERT ... VALUES` reads only keys that it locks, and returns no row. Its batches leave the snapshot where it is, and report the position of the newest row that they read (`StatementOptions.defersMove`).
If the statement succeeds, the router then moves the snapshot there, with the usual validation. If it fails, the snapshot stays, as in InnoDB.
The token covers the duplicate once the transaction has ended, and the router's other connections see it at once, which Sequelize needs.

That left 14 of 120 calls failing, by a deadlock: two inserts whose rows share a shard locked the key's local and global entries in parallel.
In a transaction that has read the table, an `INSERT` now locks its global unique keys before it writes.

Never moving the snapshot was rejected by reading: an index entry of the snapshot could lead to the transaction's own new row.

**Cost.** A program that reads and then inserts inside a retry loop gets 1062, as on MySQL, where it retried after 1213. After 1062 the snapshot lacks the duplicate, as on MySQL.
A successful `INSERT` whose key or parent has changed since the snapshot can take one more round trip. So does each `INSERT` with a global unique key after such a read.
Inserts of one key that follow no read can still deadlock, unless they are their transactions' first statements. The first part needs cluster version 8.

## A locking read of the duplicate

A model tester of the fix saw `SELECT ... FOR UPDATE` get 1213 after 1062. `FindOrCreateIT.lockingReadReturnsTheDuplicateAndKeepsTheSnapshot` showed it with the statements of Rails 7.1's `find_or_create_by`. Rails itself was not run.

**Cause.** The locking read had to move the snapshot, at which the key was absent.

**Fix.** While the previous statement has read rows that the snapshot lacks, a locking `SELECT` leaves the snapshot too, as in InnoDB. Deferring for every locking read was rejected by reading: later plain reads would no longer see what the lock's previous holder wrote.

**Limit.** A write that locks the duplicate, such as its update or the insert of its child, still gets 1213, so that no update is lost (`lostUpdateAfterTheLockingReadOfADuplicateIsAConflict`).
