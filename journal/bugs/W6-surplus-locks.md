# W6: A LIMIT over several shards locks rows that it does not return

Verdict: partly fixed. Test: `QueryFootprintTest.shardsUnlockTheSameSurplusAsForALimit`, `LockScopeScenarioTest.limitOfAJoinKeepsOnlyItsOuterRows`

Found by reading the manual; a model tester of transactions added `SELECT MIN(id) ... FOR UPDATE`. Each shard locks up to the whole limit.

## Fixed

`DISTINCT`, and a lone `MIN` or `MAX` that an index orders, kept that surplus until the transaction ended. They now release it before the statement ends.
A shard's partial aggregate carries the key of its row, and the router unlocks beyond the lowest.
From cluster version 8, a join that the shards compute also releases the surplus of its first table, unless it is a self-join. That costs a round trip in a transaction.

## What remains

| Case | Why it is no wrong answer |
|---|---|
| While the statement runs, `SKIP LOCKED` passes over its surplus, and `NOWAIT` fails on it | Those rows are locked at that moment. No row goes to two transactions, and 3572 has no effect. MySQL promises no consistent view to `SKIP LOCKED` either |
| No index gives the order | InnoDB also locks every row that it sorts |
| A join keeps the surplus of its other tables until the transaction ends (`limitOfAJoinKeepsOnlyItsInnerRows`) | It only makes others wait, skip or fail. The release names one range of one index, and the inner tables' range locks do not record which outer row took them |

Locking one shard after another would avoid all surplus, at a round trip per shard. Reading first and locking afterwards makes all workers choose the same row; see `journal/locking.md`.
