# F135: A write that is not awaited commits after the ROLLBACK

Verdict: fixed. Test: `QueuedStatementsTest.readThenWriteAroundRollbackCommitsNothing`, `QueuedStatementsTest.statementsThatEndNoTransactionKeepRefusal`, `QueuedStatementsTest.prepareIsRefusedInLostTransaction`

Found by a model tester of clients, on 9fd846e0. It is the remainder of F107. A credit committed without its debit in 3 of 3 runs, and in none on MySQL, which gave no 1213.

**Cause.** After a rollback only writes were refused. In a `Promise.all`, a read behind the failed statement succeeded, so the write that was chained to it was queued behind `ROLLBACK`.

**Fix.** While autocommit writes are refused, so are reads of tables and their `PREPARE`. Queries without a table, `SHOW` and `information_schema` still work, for pools and drivers.
A sibling: [F107](F107-execute-follows-rollback.md)'s refusal of `PREPARE` was skipped if the error had followed rows or met `KILL QUERY`.
On a cluster, with each of mysql2's `query` and `execute` and with TypeORM, the credit committed in 3 of 3 runs before, and in 0 of 3 after.

Six tests read a table during the refusal. They now expect 1213, or read after `COMMIT` or on another connection.

**What no server can cover.** A write that arrives after `ROLLBACK` has the bytes of a new statement. An application still sends one if it chains the write to a timer, another service or a query without a table, or if the first error keeps the transaction.
MySQL 8.4 has that too: after a deadlock, a credit behind a timer committed alone in 3 of 3 runs, as on cellgate. But cellgate returns 1213 in more cases.
`ClientDefectIT.writeThatFollowsRollbackCommitsWithoutItsTransaction` shows the late write on both servers, with autocommit on and off.

**Rejected.** With autocommit off, reads still succeed, since a retry without `ROLLBACK` would otherwise [never succeed](N14-batch-continues-after-rollback.md). A late write there commits with the connection's next transaction.

**Cost.** [F38](F38-pooled-connection-refuses-writes.md) now includes reads of tables.
