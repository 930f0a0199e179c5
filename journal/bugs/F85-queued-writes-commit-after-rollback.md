# F85: Queued writes commit after their transaction was rolled back

Verdict: fixed. Test: `QueuedStatementsTest`, `PooledRollbackTest.pingKeepsRefusal`, `RollbackErrorTest.refusalOutsideQueryRollsBack`

Found by a model tester of clients and connectors, with no fault. TypeORM's `save([from, to])` got 1213 and left balances of 100 and 110. `batch()` of MariaDB's Node
connector, in the manual's retry loop, left 90 and 120. The `mariadb` shell's `source` left 100 and 110. MySQL commits all three transactions.

## Cause

These clients send the next write whether or not the previous one failed. Error 1213 had ended the transaction, so that write ran under autocommit.
[N14](N14-batch-continues-after-rollback.md)'s fix refused it only for the `_client_name` of MariaDB Connector/J.

## Fix

Every client's autocommit writes get 1213 until it ends the transaction: by `ROLLBACK`, `BEGIN`, a reset, or a `COMMIT` or DDL statement, which gets 1213 too.
Three siblings, found by reading, also let a queued write commit:

- A ping ended the refusal, but an asynchronous driver can queue one between two writes.
- A `SET` that was refused for memory rolled back and started no refusal, so `COMMIT` answered OK. Now only a `SET` that commits counts as the transaction's end.
- If the commit of `BEGIN` or `COMMIT AND CHAIN` failed, the next transaction ran under autocommit. Its writes are now refused. After 9004 they get 9004 until `ROLLBACK` or `BEGIN`,
  since 1213 would invite a retry of what may have committed.

## Wrong guesses

N14 assumed that a retry loop without `ROLLBACK` would never succeed under this rule. With autocommit on, its retry starts with `BEGIN`.
Sparing deadlocks, after which MySQL has the same defect, was rejected: shards deadlock where InnoDB does not.

Two tests required the unsafe behaviour, and now require the refusal: `autocommitWriteSucceedsAfterPing`, which became `pingKeepsRefusal`, and `refusalOutsideQueryRollsBack`.
A second model read both: each keeps its check of the stored total, and adds a refusal.

## Cost

[F38](F38-pooled-connection-refuses-writes.md) now applies to every driver, and a ping no longer ends it.
