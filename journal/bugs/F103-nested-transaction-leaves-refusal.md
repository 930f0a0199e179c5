# F103: After 1213 in a nested TypeORM transaction, its pooled connection refuses writes

Verdict: fixed. Test: `NestedTransactionTest`

Found by a model tester of the fix of [F85](F85-queued-writes-commit-after-rollback.md), with no fault. The pool's next three autocommit writes got 1213.

## Cause

`ROLLBACK TO SAVEPOINT` got 1305, since the rollback had removed the savepoint. TypeORM then stays at the nested level, and releases the connection without `ROLLBACK`.

## Fix

While autocommit writes are refused, `ROLLBACK TO` succeeds. The client may now assume that its transaction is open, so reads of tables get 1213 too, and so does `BEGIN`,
whose implicit commit would confirm the writes before the savepoint. `QueuedStatementsTest` expected 1305, and now expects OK and a refused write after it.

## Rejected by argument

- Ending the refusal at 1305 commits the later writes of an application that catches the nested error.
- Reusing the state of a lost transaction makes `SAVEPOINT` fail. TypeORM answers that with `ROLLBACK`, so the remaining items of a loop would commit one by one.

## What remains

TypeORM also omits `ROLLBACK` if nested transactions run concurrently, although each `ROLLBACK TO` succeeds. By reading, it does so too where that statement
[gets 1213](F36-savepoint-error-clears-commit-guard.md). Both are [F38](F38-pooled-connection-refuses-writes.md), whose workaround passed the concurrent case.

## Cost

MySQL answers 1305. The savepoint's name is not checked. A loop that retries only from its savepoint gets 1213 until its own limit ends it.
