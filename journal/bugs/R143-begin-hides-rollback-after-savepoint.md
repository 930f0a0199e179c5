# R143: BEGIN succeeds after ROLLBACK TO a savepoint that was lost

Verdict: fixed. Test: `SavepointAfterRollbackTest.beginReportsRollbackAfterReadAndRollbackTo`

Found by a model tester of the fix of [R2](R2-django-block-rolled-back-silently.md), which caused it. With autocommit off: a write, `SAVEPOINT`, a deadlock (1213), `SELECT`, `ROLLBACK TO`, `BEGIN`, `COMMIT`.
The last four succeeded, and the write was missing, in 5 of 5 rounds. 7db1afcd answers `ROLLBACK TO` with 1305.

**Cause.** The read opens a phase with `earlierRollback`, which accepted the lost savepoint. That phase's implicit commit was refused only if it had writes.

**Fix.** `ROLLBACK TO` leads from that phase to `RESUMED`, as it does without the read. That stage refuses `BEGIN` once.

**Cost.** Reads after that `ROLLBACK TO` get 1213 until the client ends the transaction, which could not commit anyway.
