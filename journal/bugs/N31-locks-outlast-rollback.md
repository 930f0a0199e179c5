# N31: ROLLBACK returns before its locks are released

Verdict: fixed. Test: `StatementCutIT.responseThatEndsATransactionFollowsTheReleaseOfItsLocks`

Found by a model tester of transactions. After ROLLBACK had returned, `SKIP LOCKED` in another site missed the row, and `NOWAIT` got 3572.

## Cause

The rollback was a one-way message, so the locks lasted for one more link delay.

## Fix

Shards that may hold locks answer it. The last packet of every response waits for those answers, for at most 500 ms. One place covers ROLLBACK, errors that roll back, a reset of the connection, and an autocommit
`FOR UPDATE` on several shards.

## Cost

Those responses take a round trip longer. So does an autocommit UPDATE on several shards that locks ranges and changes no row.
