# N22: An UPDATE at READ COMMITTED sees half of a transaction (also W5 and T3)

Verdict: fixed. Test: `StatementCutIT.updateOfOnePageSeesAWholeTransaction`, `updateOfSeveralPagesSeesAWholeTransactionAndKeepsNoRangeLock`

Found by a model tester of client histories. An UPDATE changed one of two rows that one transaction had written.

## Cause

`READ COMMITTED` does not lock the rows that it rejects. Within a page, which runs in 32 parts, the shard claimed that its result held until the *last* part ran, although a row of the
first could have changed since. Over several pages, a later page moved the cut, and nothing checked the earlier ones. InnoDB does the latter too, but the brief promises all or nothing for every reader.

## Fix

A split page with unlocked reads holds only until its first part ran. A locking statement that returns a continuation repeats that batch with range locks, and keeps them until the
statement ends, which `ShardSession.endStatement` now reports. The simulator again counts the absent rows of such a statement as observations (T3).
A second model checked that: only `SKIP LOCKED` is still exempt, and without the range locks seed 188 breaks `AtomicVisibility`.

Validating the scanned ranges instead of locking them was rejected by reading: a bulk UPDATE would get 1213 beside any writer.

## Cost

A statement of several pages runs its first page twice, and blocks writers in the ranges that it has scanned until it ends.
It also waits for some locked rows that do not match: see [F24](F24-paged-update-waits-for-other-rows.md).

## A bug of the fix

A model tester found that the ranges outlasted the response by one link delay, as in N31. The response now waits for their release (`StatementCutIT.responseOfAStatementOfSeveralPagesFollowsTheReleaseOfItsRanges`).

By reading, the same tester found that a batch which already locked ranges, from its fourth attempt on, did not keep them if only then it got a continuation. It now does, and a request that only confirms a page does not end an autocommit statement. `PagedBatchScenarioTest` has a test for each.
