# F38: A pooled connection refuses autocommit writes after 1213 without ROLLBACK

Verdict: open. Test: `PooledRollbackTest.autocommitWriteSucceedsWithoutPing`

Known issue: if `START TRANSACTION` on a connection with autocommit on fails, or its transaction ends in 1213, and the client sends no `ROLLBACK`, its reads and writes of tables get 1213, and so do those of a pool's later borrowers, until a transaction starts or the connection is reset. After `ROLLBACK TO`, their first transaction gets 1213 too. After a read-only transaction, only writes are refused. If a nested transaction began after the error and is still open, `ROLLBACK` does not end the refusal. No data is lost. Send `ROLLBACK` after every error. TypeORM can omit it after nested transactions: call `runner.manager.transaction` on a `QueryRunner`, and after an error `runner.query('ROLLBACK')` before `release()`.

Found by a model tester of this round's fixes, with HikariCP and MariaDB Connector/J: 30 of 30 later writes failed.

## Cause

The fixes of [N14](N14-batch-continues-after-rollback.md) and [F85](F85-queued-writes-commit-after-rollback.md) refuse these writes, because any client can have queued writes of the failed transaction.
[F135](F135-write-follows-rollback.md) added reads, and [F129](F129-writes-after-failed-snapshot.md) every failed `START TRANSACTION`.

## Rejected

A later write has the same bytes as the rest of a batch. A limit on the time or the number of refusals would let a slow or long batch commit in part.
Closing the connection would turn a known rollback into an unknown outcome for every batch.

A second attempt took a query for the end of a batch. But MariaDB Connector/J accepts `SELECT ... FOR UPDATE` inside `executeBatch`, and a proxy recorded the same bytes for that batch as for three
single statements. A batch whose sender pauses between them also has the same timing. So every rule that admits the later write also lets some batch commit in part.

Until F85, `COM_PING` ended the refusal. But an asynchronous driver can queue a ping between two writes.

The [state machine](../transaction-phases.md) changed none of this. The later borrower's write is the sequence `BEGIN, WRITE_REFUSED, WRITE` of `TransactionSequenceTest`, which must store nothing.
The fix of F153 and the refusal of writes after a read-only rollback each add a case in which a borrower is refused.
