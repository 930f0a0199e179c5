# W6: A LIMIT over several shards locks rows that it does not return

Verdict: partly fixed. Test: `QueryFootprintTest.shardsUnlockTheSameSurplusAsForALimit`, `LockScopeScenarioTest.limitOfAJoinKeepsOnlyItsOuterRows`

Found by reading the manual; a model tester of transactions added `SELECT MIN(id) ... FOR UPDATE`. Each shard locks up to the whole limit.

## Fixed

`DISTINCT`, and a lone `MIN` or `MAX` that an index orders, kept that surplus until the transaction ended. They now release it before the statement ends.
A shard's partial aggregate carries the key of its row, and the router unlocks beyond the lowest.
From cluster version 8, a join that the shards compute also releases the surplus of its first table, unless it is a self-join. That costs a round trip in a transaction.

It releases the row locks of its later tables too (`limitOfAJoinKeepsOnlyItsInnerRows`). `ScanLocks` records the lowest and highest outer key that used each lock, and releases it only if both are surplus.
The first user alone is not enough: after a lock wait the page runs again, and a new outer row can use an inner row that a later one has locked (`limitOfAJoinKeepsAnInnerRowThatASurplusRowLockedFirst`).
That costs a hash map entry instead of a list entry for each lock of such a scan. On real processes, six clients incremented the inner rows that such joins returned for 60 s, and none of 373 increments was lost.

## What remains

| Case | Why it is no wrong answer |
|---|---|
| While the statement runs, `SKIP LOCKED` passes over its surplus, and `NOWAIT` fails on it | Those rows are locked at that moment. No row goes to two transactions, and 3572 has no effect. MySQL promises no consistent view to `SKIP LOCKED` either |
| No index gives the order | InnoDB also locks every row that it sorts |
| A join that the router computes keeps its surplus (`limitOfAJoinAcrossShardsKeepsOnlyItsInnerRows`), and so do the range locks of later tables | It only makes others wait, skip or fail. Neither the router's lookups nor range locks record which outer row took them |

Locking one shard after another would avoid all surplus, at a round trip per shard. Reading first and locking afterwards makes all workers choose the same row; see `journal/locking.md`.
