# X: After a failed SAVEPOINT, the rest of a lost transaction commits

Verdict: fixed. Test: `SavepointAfterRollbackTest.writeDoesNotAutocommitAfterSavepoint`

A model tester's lead, reproduced with PyMySQL on a cluster, and with both JDBC drivers in the test. With autocommit on, `BEGIN` and an insert were rolled back beside a
`KILL QUERY`. A loop that skips failed items then lost its first `SAVEPOINT`, stored two later rows without the first, and its `COMMIT` succeeded.

## Cause

[F36](F36-savepoint-error-clears-commit-guard.md) let the error of `SAVEPOINT` end the lost transaction, so that a retry can begin with one. That relies on the refusal
of `COMMIT`, which comes too late under autocommit.

## Fix

With autocommit on, the transaction stays lost after that error. There a retry begins with `BEGIN`.
Since [F134](F134-typeorm-failed-savepoint.md), `SAVEPOINT` succeeds, and the transaction stays lost in both modes.

## Cost

A client that sends no `ROLLBACK` gets 1213 once more. `TransactionTest` expected a read to succeed there, and now expects that error first.
