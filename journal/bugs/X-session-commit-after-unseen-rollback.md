# X: COMMIT succeeds after a rollback that the application never saw

Verdict: fixed. Test: `DiscardedRollbackTest.commitFailsAfterRollbackBehindEarlierErrorOfBatch`, `DiscardedRollbackTest.remainderCannotCommitBeforeAcknowledgement`, `DiscardedRollbackTest.refusedMetadataQueryKeepsTransaction`

A model tester of clients named two more ways to lose the error, after [F12](F12-closed-stream-hides-rollback.md) and [F13](F13-query-timeout-hides-rollback.md).
MariaDB Connector/J throws only the first error of a batch, which can be a harmless one; the test confirmed it. `DatabaseMetaData` discards errors of its
queries; I confirmed only that such a query ended the transaction.

## Cause

The router reported a rollback once, and then took later statements for a new transaction. My first fixes each covered one way in which a driver drops an error.

## Fix

After the router has rolled back a read-write transaction in reply to a query or write, whatever would commit gets 1213, until the client sends `ROLLBACK` or `BEGIN`.
That refusal ends the state too, since no driver discards it. So a retry loop without `ROLLBACK` still ends. OK packets keep the transaction flag meanwhile, or
MariaDB's driver would skip `COMMIT` and `ROLLBACK`. Queries of `information_schema`, and those without a table, keep the transaction, like `SHOW`.

Since [F85](F85-queued-writes-commit-after-rollback.md), that includes the autocommit writes of every client.

## Cost

MySQL answers OK to a `COMMIT` after a deadlock. A client with autocommit off that retries without `ROLLBACK` loses one attempt.
