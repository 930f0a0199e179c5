# F38: A pooled MariaDB Connector/J connection refuses autocommit writes after 1213

Verdict: open. Test: `PooledRollbackTest.autocommitWriteSucceedsWithoutPing`

Known issue: if `START TRANSACTION` on a MariaDB Connector/J connection with autocommit on ends in 1213, and the connection returns to its pool without `ROLLBACK`, later borrowers' autocommit writes get 1213 until a transaction starts or the pool pings it. No data is lost. Send `ROLLBACK` after every error, or use `setAutoCommit(false)`.

Found by a model tester of this round's fixes, with HikariCP: 30 of 30 later writes failed.

## Cause

[N14](N14-batch-continues-after-rollback.md)'s fix refuses these writes, because the driver sends a whole batch before it reads an error.

## Partial fix

`COM_PING` ends the refusal, since no batch contains one. It does not if an earlier error can have hidden the rollback. HikariCP pings only a connection that was
idle for 500 ms, so a busy one stays affected.

## Rejected

A later write has the same bytes as the rest of a batch. A limit on the time or the number of refusals would let a slow or long batch commit in part.
Closing the connection would turn a known rollback into an unknown outcome for every batch.

A second attempt took a query for the end of a batch. But the driver accepts `SELECT ... FOR UPDATE` inside `executeBatch`, and a proxy recorded the same bytes for that batch as for three
single statements. A batch whose sender pauses between them also has the same timing. So every rule that admits the later write also lets some batch commit in part.
