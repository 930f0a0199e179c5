# N14: A JDBC batch continues after a rollback

Verdict: fixed. Test: `DriverRollbackTest.restOfBatchDoesNotRunUnderAutocommit`, `DriverRollbackTest.batchEndsAtRefusalOfItsFirstStatement`

Found by a model tester of clients. After one 9003 and a retry, a batch of 6 rows had stored 11.

## Cause

Connector/J ends a batch only at the codes 1213 and 1206. After 9001 to 9003 it sent the remaining rows, which ran under autocommit or in a new transaction.
MariaDB Connector/J sends the whole batch before it reads any response, so it does that after 1213 too.

## Fix

A read-write transaction gets these refusals as 1213, with the cause in the message. That includes its first statement and its `COMMIT`. The router maps the
code last, so its own retries and `sql_errors_total` use the cause; `bench` and `verify` read the cause from the message.

With autocommit off, `rollback()` undoes the rest of a pipelined batch. After `START TRANSACTION` nothing could, so the router refuses that driver's autocommit
writes until `ROLLBACK`, `BEGIN` or `COMMIT`.

I rejected refusing every statement of every client until ROLLBACK. MySQL lets a client go on after 1213, and a retry loop without ROLLBACK would never succeed.
[`COMMIT` is refused](X-session-commit-after-unseen-rollback.md) instead.

## Cost

Three documented codes change inside transactions. The guard depended on the driver's `_client_name` until [F85](F85-queued-writes-commit-after-rollback.md).
