# F12: Closing a partly read result hides a rollback

Verdict: fixed. Test: `DiscardedRollbackTest.commitFailsAfterErrorInClosedStream`

Found by a model tester of clients, with `move-primary` during a streamed `SELECT`. `commit()` returned normally, and the transaction's write was not stored.

## Cause

In MySQL a plain `SELECT` cannot roll a transaction back, so Connector/J and PyMySQL discard an error that they meet while they drain a result. Here it can, and
`COMMIT` then found no transaction and answered OK. A read-only transaction took a second cut instead.

## Fix

After a rollback error that follows rows, the next statement, `BEGIN` or `COMMIT` gets 1213. `ROLLBACK` succeeds.

## Cost

A client that did see the error and retries without `ROLLBACK` loses one attempt.
