# F13: Connector/J's query timeout hides a rollback

Verdict: fixed. Test: `DiscardedRollbackTest.statementFailsAfterRollbackDuringQueryTimeout`, `DiscardedRollbackTest.commitFailsAfterKillQueryThatFollowsRollback`

Found by a model tester of clients, in a partition. The application repeated a statement after `SQLTimeoutException`, and committed an order line without its order.

## Cause

Once its timer has sent `KILL QUERY`, the driver replaces any error of the statement by the timeout, also a 1213 or 9003 that ended the transaction.

## Fix

If `KILL QUERY` arrives during a statement that reports a rollback, or before the next one, then the next statement, `BEGIN` or `COMMIT` gets 1213. That leaves no
window: the driver hides the error only after the router has acknowledged the kill.

## Cost

A client that did see the error and retries without `ROLLBACK` loses one attempt.
