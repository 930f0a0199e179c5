# N34: sql_select_limit keeps surplus locks, and WHERE 1 = 0 takes the snapshot

Verdict: fixed. Test: `QueryFootprintTest.shardsUnlockTheSameSurplusAsForALimit`, `QueryFootprintTest.impossibleConditionSendsNoRequest`

Found by a model tester of transactions, who compared two-connection schedules with MySQL 8.4.

| How it showed | Cause | Fix |
|---|---|---|
| With JDBC's `setMaxRows(1)`, a worker's `FOR UPDATE SKIP LOCKED` kept one job locked on every shard | Only a query with a `LIMIT` clause was planned to release its surplus | Every ordered locking scan of one table is |
| After `SELECT ... WHERE 1 = 0`, a guard of "lock, then sum" read data from before its lock | The scan went to the shards with a false filter, and took the snapshot | The router evaluates the part of the condition that no row can change, through `AND`, `OR` and `IS NULL` of a `NOT NULL` column. If it is false, no shard is asked, and nothing is locked |

## Cost

A locking scan over several shards now always returns its rows in index order, and sends each row's key. A constant condition that gives a warning or an error
still goes to the shards, so that it is reported as before. MySQL also proves some conditions on columns impossible, such as `a = 1 AND a = 2`; without an
index on `a` those still take the snapshot, as the manual says of the first plain `SELECT`.
