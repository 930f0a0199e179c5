# The query planner

## Problem

Only joins on the shard key ran. Subqueries, set operations, WITH, window functions and ROLLUP got 1235, and a large sort got 3170.

## Calcite

Calcite 1.40.0 was tried outside the repository: its parser with MySQL's lexer and conformance, the validator, subquery removal and
decorrelation, and no cost-based search. Four cores of a shared machine (load average 19), JDK 25, medians of 501 runs after 1,500.

| Measure | Result |
|---|---|
| Libraries | 46 jars, 28 MB |
| First plan | 2,246 ms, 5,598 classes loaded |
| Point read; five-table join; correlated subquery | 0.82 ms; 0.87 ms; 3.3 ms |
| 18 statements with MySQL's meaning or syntax | 11 refused: `WHERE id`, `NOT id`, a condition as a number, date + 1, a column that follows from the group key, `WITH ROLLUP`, `FOR UPDATE`, `DIV`, `XOR`, `FORCE INDEX`, `COLLATE` |
| Among the 7 accepted | `id / 2` and `AVG(id)` are BIGINT, `name = 5` casts the name to INTEGER, `GROUP_CONCAT` is VARCHAR(20) |

Plans are cached, so the planning time would do. The semantics decided: our parser and binder would have stayed, with each expression
as an opaque call in Calcite's tree, and its rewrites assume the standard's equality and types. We kept our own planner.

## Design

- **Operators block, on a virtual thread.** The alternative was the event loop's pull stages, in which every operator is a state machine
  over network waits, disk waits and time slices. That was not built. A blocking operator is one loop, and cannot stall the event loop.
  A statement that one shard program answers stays on the loop; if its sort or groups pass 1/32 of the memory limit, the same stages move to a worker.
- **One array of slots per statement.** Joins copy nothing, and an operator that buffers keeps only the slots that are read later.
  Retained rows are serialized in 32 KiB chunks, so the collector has few objects to copy, and a chunk is also the unit on disk.
- **Subqueries are lazy slots, not rewrites.** Reading the slot runs the subquery and caches the result by its outer values. So `CASE` still guards
  error 1242, and no COUNT bug arises. For round trips, an operator runs the subquery's join once for a batch of distinct outer values. Only an
  uncorrelated IN becomes a join, so that it can come first.
- **A lookup join adapts.** It switches to a hash join after as many keys as a full read would cost, which bounds the harm of a wrong estimate.
- **An outer join is an inner join of a batch**, plus the batch's unmatched rows. Nested joins then need no operator of their own.
- **The first batch carries a guard of every table and view**, since an empty outer side would otherwise leave the inner table unchecked.

## MySQL as the oracle

The first 3,200 generated queries had 208 differences. 193 were queries that MySQL refuses (windows and LIMIT inside IN). Two were our error 1055 for a
subquery that reads a view's computed group key, which is fixed. The others were MySQL's errors 1030, or rows that involved INTERSECT or EXCEPT in a subquery, a
correlated derived table, or a common table read several times. Those that were worked out from the data were wrong in MySQL; not all were.
The generator now leaves out those forms, and a row NOT IN over a common table, and it accepts MySQL's result with its rewrites switched off.
That was needed for 3 of 5,600 queries. INTERSECT and EXCEPT inside subqueries have only the checks of [changed-tests.md](changed-tests.md).
CI runs seeds 0 to 5. Seed 6 has one difference: ROLLUP over a derived table of one row lacks its two super-aggregate rows in MySQL.

`benchmarks/sqllogictest.py` compared 6,400 queries of the sqllogictest corpus with MySQL's rows: up to 400 of each of `select1` to `select5`, and of one file each of the `random`
directories and of seven `index` ones. All were equal, and none was refused. The 27 marketplace statements gave MySQL's rows and counts.

A query whose client paused for 70 s, while every row of its looked-up table was updated, returned the rows of its cut.

## Point reads beside a spill

`benchmarks/measure-spill` with a million rows, 1,000 reads/s for 8 s, one run each on a machine with a load average of 18 to 84. The p99 in ms:

| Rows go to disk from | Alone | Sort | Group | Hash join |
|---|---|---|---|---|
| 128 MiB | 17.3 | 135 | 126 | 4.8 |
| 8 MiB for sorts and groups | 1.3 | 3.8 | 5.7 | 32 |
| 8 MiB for hash tables too | 6.4 | 4.5 | 7.8 | 6.1 |

The wrong guess was that memory is the cheaper place. A table of groups made young collections take 53 ms, and promoted runs caused full ones of about 100 ms.
The page cache holds the same bytes at no cost to the collector.

## TPC-H

Scale factor 0.2, 8 shards on two nodes per site, one run each on a machine with a load average of 40 to 100. These are not benchmark results.
All rows were equal. The geometric mean of MySQL's time over ours was 0.66 just after the load, and 0.34 after a restart.

`EXPLAIN ANALYZE` puts over 90% of most queries' time in the exchanges. A node has one thread, so two nodes scan with two cores.
A wrong guess: a row through a secondary index was costed at 4 scanned rows, and measured 9 to 20. The shards' join also started at the
larger, unfiltered table until it used the statistics. Not done: EXISTS and HAVING on the shards, and sending a small input's keys as a filter where no index exists.
