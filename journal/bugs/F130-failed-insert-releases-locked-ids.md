# F130: A failed INSERT releases ids that it still locks

Verdict: partly fixed. Test: `IdCounterTest.lockedIdOfFailedUpdateIsNotGenerated`, `IdCounterTest.failedInsertDoesNotReleaseLockedIds`, `IdCounterTest.lockedIdOfSkippedRowIsNotGenerated`, `IdCounterTest.lockedIdOfFailedUpsertIsNotGenerated`, `IdCounterTest.repeatedInsertGeneratesLowerIdsWithoutReleasingLockedIds`

Found by a model tester of the core, on 9fd846e0. After an `INSERT` failed or skipped a duplicate in an open transaction, other inserts with generated ids waited for that transaction, or got 1205.
It showed in 6 of 6 runs, and in 0 of 6 on MySQL.

**Cause.** An insert locks its primary key before it meets a duplicate in another index, and the transaction keeps that lock. To reproduce MySQL's sequence of ids, `InsertIds.releaseUnusedIds` and
`restartBelowSkippedIds` let the router generate such a row's id. An upsert or `INSERT IGNORE` did not even claim an id outside the router's range unless it stored it.

**Fix.** In an open transaction an `INSERT` releases no id, and claims the explicit id of a row that failed or met a row with another id. A statement that is repeated below a skipped id
takes its lower values from those that it made the router skip, so its own ids are still MySQL's. Not repeating it was rejected by reading: in `INSERT IGNORE ... VALUES (10), (NULL), (11)` with the
first row skipped, the second would take 11 and the third would be ignored. Autocommit statements are unchanged, since their locks end with them.

With seven such statements on real processes, another connection's insert got 1205 after six before the fix, and after none with it. MySQL 8.4 gave it after none at `READ COMMITTED`, and after all at `REPEATABLE READ`.

**Updates.** An update that assigns a new id and then fails keeps that id's lock too. From cluster version 8 a shard reports it, negated, and the router claims it in an open transaction.

**Open.** An unstored id in the last ninth of the range, above the counter, is not claimed, since that could exhaust the column ([F151](F151-failed-insert-exhausts-its-routers-ids.md)).
If the counter reaches it while the transaction is open, that insert waits. Test: `IdCounterTest.lockedIdNearColumnMaximumIsNotGenerated`

**Cost.** In a transaction, the explicit id of a row that is not inserted moves later generated ids past it, and can need the round trips of a claim, as if it had been inserted.
A shard reports an ignored row with the existing row's id instead of the proposed one, in the same format.

[M401](M401-upsert-with-explicit-and-generated-ids.md) has since replaced `restartBelowSkippedIds` with `correctIds`, which releases no id.

**Attempt.** Claiming every id that is more than 128 below the column's maximum passes that test, and fails six cases of `InsertIdsTest`, which guard F151.
A shard could instead refuse a generated id whose key is locked, so that the router takes another. That needs an insert that does not wait, and was not built.
