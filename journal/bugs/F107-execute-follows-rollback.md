# F107: MariaDB's Node connector sends a queued write after ROLLBACK

Verdict: fixed. Test: `QueuedStatementsTest.prepareOfWriteIsRefusedUntilRollback`

Found by a model tester of the fix of [F85](F85-queued-writes-commit-after-rollback.md). `Promise.all` of two `execute` calls in the manual's retry loop left balances of 90 and 120.

**Cause.** The driver queues `EXECUTE` when `PREPARE` has answered. The order was `EXECUTE` (1213), `PREPARE`, `ROLLBACK`, and `EXECUTE` under autocommit.

**Fix.** While autocommit writes are refused, so is their `PREPARE`.

**What that cannot cover.** A write that follows `ROLLBACK` looks like any other. Until [F135](F135-write-follows-rollback.md) it arose if the application chained it to a read. It still arises if the first error keeps the transaction, as 1205 does.
With autocommit off, `PREPARE` is not refused, since a retry without `ROLLBACK` would never succeed. The manual again says to await each statement. MySQL 8.4 commits such a write too (`ClientDefectIT`).

**Cost.** [F38](F38-pooled-connection-refuses-writes.md) now includes `PREPARE` of a write.
