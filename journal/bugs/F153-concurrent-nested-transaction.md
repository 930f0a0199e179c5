# F153: A nested transaction that is not awaited commits after the ROLLBACK

Verdict: fixed. Test: `QueuedStatementsTest.savepointThenWriteAroundRollbackCommitsNothing`

Before the fix: if a TypeORM application runs a nested transaction beside another statement of the same transaction, as with `Promise.all`, and that statement gets 1213, the nested writes arrive after `ROLLBACK` and commit alone.

Found by a model tester of the fixes of [F134](F134-typeorm-failed-savepoint.md) and [F135](F135-write-follows-rollback.md). A credit committed without its debit in 3 of 3 runs.
After a plain conflict it did so before these fixes too. After a 1213 that follows rows, F134's fix caused it.

**Cause.** `SAVEPOINT` succeeds after the rollback, so the write that is chained to it is queued behind `ROLLBACK`, where it looks like a new statement.

**Why no answer alone fixes it.** Each answer to that `SAVEPOINT` lets some client commit in part:

| Answer | Client |
|---|---|
| OK | This one |
| An error, as before F134 | TypeORM with awaited nested transactions, which then sends `ROLLBACK` and commits each later one |
| A disconnect, which was not tried | One that skips failed items, with a driver that [continues on a new connection](F145-driver-failover-drops-read-mode.md) |

F134's fix stays, since OK is also MySQL's answer and protects the client that awaits its statements.

**Fix.** The session counts the savepoints that follow the rollback. If one is unmatched at `ROLLBACK`, it refuses autocommit statements until `BEGIN` or a reset.
The test now reads its total on another connection, since that read is refused too. See [transaction-phases.md](../transaction-phases.md).

After an error that rolls nothing back, such as 1062, the same client still commits its nested writes alone, as it does with MySQL.
