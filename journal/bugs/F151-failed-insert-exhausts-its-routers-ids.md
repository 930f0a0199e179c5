# F151: A failed INSERT in a transaction exhausts its router's ids

Verdict: fixed. Test: `InsertIdsTest.failedInsertDoesNotRaiseIdsOfOtherRouters`, `ignoredMaximumIdBeforeGeneratedIdDoesNotExhaustIds`, `unreachedIdNearColumnMaximumRaisesNoRouter`

The regression is fixed (`InsertIdsTest.failedInsertReleasesIdsNearColumnMaximum`, `InsertIdsTest.ignoredIdNearColumnMaximumIsNotClaimed`, `InsertIdsTest.storedIdsAreNotReleased`). Its older forms were fixed later; see the last section.

Found by a model tester of the fix of F130, which caused it. After `BEGIN; INSERT INTO t VALUES (1, 1), (2147483647, 1)` failed with 1062 and was rolled back, the router's inserts
with generated ids got 1467. So they did after an ignored row with that id. It showed in 6 of 6 runs, and in 0 of 6 on MySQL.

**Cause.** In an open transaction the router skipped past every id that the statement might still lock, even the column's maximum.

**Fix.** An unstored id in the last ninth of the column's range is treated as under autocommit: it is released, or not claimed. Lower ids are still skipped, and stored ids are never released.
On real processes the next insert got the id after the last row in 9 of 9 runs. Concurrent failing and skipping inserts through one router above 2,000,000,000 generated 7,472 ids without a duplicate.
A release at the transaction's end was rejected by reading: inserts would get 1467 until then.

**Not changed at first.** A plain `INSERT` claims its explicit ids before it runs, so its failure leaves the shared counter raised, and other routers reserve above it. Its own router releases nothing if
another statement has taken or claimed an id meanwhile. Both also hold under autocommit, and held before F130.
No fix was tried: lowering the counter needs a new shard program, and must not undo a reservation of another router.

**Two more forms**, found by a model tester of the fix. Both start from three rows with unique values 1 to 3 in the second column.

- A regression of the fix (`InsertIdsTest.lockedLowIdIsNotReleased`). After `BEGIN; INSERT IGNORE INTO t (id, b) VALUES (2000000000, 1), (NULL, 2), (NULL, 10), (NULL, 11)`, or such an upsert,
  another connection's insert with the same shard key waited and got 1205 in 6 of 6 runs; on MySQL and before the fix, in 0 of 6. The statement's second run locks ids 5 and 6, and its third
  stores 4 and 5. `streamTakenIds` then lacks 6, so `releaseUnusedIds` releases it. Fixed by [M401](M401-upsert-with-explicit-and-generated-ids.md): the statement runs twice, and keeps the highest id below the last ninth that any run has used.
- Older than the fix (`InsertIdsTest.ignoredMaximumIdBeforeGeneratedIdDoesNotExhaustIds`). `INSERT IGNORE INTO t VALUES (2147483647, 1), (NULL, 10)`, or such an upsert or failing `INSERT`, gets 1467,
  and so do its router's later inserts, without concurrency: 24 of 24 runs, and 0 of 24 on MySQL. `assignIds` claims the maximum, and `takeInterval` fails before any row runs,
  so `releaseUnusedIds` is never called.

**Cost.** F130 remains for the last ninth of the range: an insert that generates such a locked id waits for the transaction.

## The older forms

**Fix.** An explicit id in the last ninth of the range, which the router cannot claim locally, is now claimed only after a shard has stored it, and not if an earlier row fails. Until then it moves no generated id.
If it is stored and generated ids follow, the statement runs again with ids above it, as an upsert does. The counter is thus never lowered, and an open transaction releases no id at all.

**Cost.** Such a statement commits in a separate request, and runs twice if generated ids follow. A failed one can leave a gap of one id for each of its rows.
