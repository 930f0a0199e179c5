# F36: A failed savepoint statement lets the rest of a transaction commit

Verdict: fixed. Test: `SavepointAfterRollbackTest`

Found by a model tester of this round's fixes, with PyMySQL. After 1213 and `KILL QUERY`, a savepoint statement failed, and later writes committed.

## Cause

The error of every session statement but `BEGIN` counted as proof that the application knew of the rollback. Frameworks discard the error of
`ROLLBACK TO SAVEPOINT` while they handle another one.

## Fix

Only the error of `COMMIT`, `SET`, `LOCK TABLES`, `UNLOCK TABLES` or DDL counts. A failed `ROLLBACK TO SAVEPOINT` or `RELEASE SAVEPOINT` also leaves the lost
transaction open, so that the next write fails under autocommit too. `SAVEPOINT` does so [only with autocommit on](X-session-savepoint-error-ends-lost-transaction.md): otherwise a retry that begins with it would never succeed.

## Cost

A client that retries without `ROLLBACK` loses one attempt.
