# R143: BEGIN succeeds after ROLLBACK TO a savepoint that was lost

Verdict: open. Test: `SavepointAfterRollbackTest.beginReportsRollbackAfterReadAndRollbackTo` (expected to fail)

Found by a model tester of the fix of [R2](R2-django-block-rolled-back-silently.md), which caused it. With autocommit off: a write, `SAVEPOINT`, a deadlock (1213), `SELECT`, `ROLLBACK TO`, `BEGIN`, `COMMIT`.
The last four succeed, and the write is missing, in 5 of 5 rounds. 7db1afcd answers `ROLLBACK TO` with 1305. No driver is known to send this, so R2 was worse, and its fix stays.

**Cause.** The read opens a phase with `earlierRollback`, which accepts the lost savepoint. `TransactionTransitions.isRefused` refuses that phase's implicit commit only if it has writes.

**Fix left to try.** Record in the phase that it accepted a lost savepoint, and refuse `BEGIN` then.
