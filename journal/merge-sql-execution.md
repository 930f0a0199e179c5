# Merging the catalog and the execution of SQL

The patch added plan trees, spilling, global indexes and views on 8202c94. This file records how they were joined with the fixes of b02c3719, and what the audit found.

## Decisions

| Problem | Choice | Rejected |
|---|---|---|
| Both sides used flag `1 << 2` of an index | It keeps the released meaning; options are `1 << 3` | |
| Which abandoned builds may another router complete? | Those with a new flag, which only a statement of one clause sets. Others, including those of b02c3719, are dropped after 2 minutes | The patch's flag for staged builds. b02c3719 marks only builds with staged columns, so `DROP KEY k, ADD KEY k` would have become half an `ALTER TABLE` |
| A unique key beside other clauses | Allowed, on the released staging. Error 1062 omits the suffix `_staged` | |
| A literal default of `TEXT` | Accepted: the dumps of 8202c94 have them | MySQL's 1101 |
| Ids above 2^63 - 1 | 1467, with the reason. The counter cannot tell that case from a column that is really exhausted | The patch's 1235 |
| `BudgetReservation` is not thread-safe | A worker has its own counters, whose owner is read on the event loop. One locked counter covers pages between the two threads | A lock on every row |
| Memory of operators that stop early | `QueryMemory.createScope`: releasing a scope releases all that was counted in it | A release method for each stage. The merge's keys would have leaked in every run of a subquery |
| Idle plans that expand views | A soft reference | A weight in the statement cache, which prepared statements bypass |

## Earlier fixes in the new paths

| Fix | What was missing | Test |
|---|---|---|
| F93, W11 | `EntryProgram` did not check the range; `RowChange` lost assigned ids | `IdCounterTest`, with a global index |
| N4, N17 | Nothing in the programs. But a write from a view without tables sent no guard, and so used an outdated definition | `SchemaChangeScenarioTest`, `SchemaIT`, `ViewMeaningTest` |
| N52, F117, F58 | The batch limit, deferred pages, the meter and the pause of `HAVING` on workers | `LargeRowsTest`, `EvaluationCostTest` |
| F143, F157 | The bound for global backfills | `IndexBuildTest` |
| N34 | A tree never released surplus locks. Now the first locking scan does, unless another has started. A scan through a global index no longer does, since the range included its entries | `QueryFootprintTest` |
| W12 | An export by index repeated a row with an orphaned entry | `OrphanedEntryTest` |
| Pages of tombstones, shared catalog objects, the budget of folding | `StatisticsScan`, views and `FoldingProgram` lacked them. The last also kept two fields that threads could mix | `PageCostTest`, `CatalogRefreshTest`, `FoldingProgramTest` |

## Statements that ended a router

A script sent 41 kinds of statement to a router with a heap of 256 MiB: each operator over values of 3 MB, wide rows, large writes, deep views and many tables.
Each ran alone and on 12 connections, and 13 kinds also on 60.

| Cause | Found by | Fix |
|---|---|---|
| Each run kept its last row, and a merge loaded a chunk of every run | A model tester | Runs are sealed, loaded chunks count, and `SortedRuns` merges in passes |
| Values in slots, lookup keys, window states and the rows of `INSERT ... SELECT` were not counted | Reading | They count |
| Each reference to a view or common table binds its text again | Reading | `PlanExpansion` |
| The first estimate ignored the length of literals | The script | It counts them |
| A result row was reserved only after it was encoded | The script, on 12 connections | It is reserved before |

No statement overflowed a stack. The spill file does not reuse space, so each merge pass writes the rows again; with rows of 3 MB and that heap, three sorts of 600 MB or more exceeded 30 s on a busy machine.

## Views

A view stores a hash of what its names meant at creation, and each use compares it. Checking every view in each DDL statement was rejected: a table can affect a view through
other views, so all would be planned each time. The first version described a name by its slot, which depends on whether a nested view is merged; replacing that view would have invalidated the outer one.

## Row `IN`, `ANY` and `ALL`

`MembershipTable` has a hash table for each pattern of NULLs, up to eight. An inequality keeps three rows: the lowest, the highest and a NULL.
The reproduction with 40,000 rows took 0.7 s on a busy machine, where it had exceeded its timeout of 10 s.

## Writes at size thresholds

A script compared 35 forms of joined write, `INSERT ... SELECT` and change of global indexes with MySQL 8.4.2, on tables of 4 to 9,400 rows around the sizes of batches and pages, with errors in late rows,
in and outside transactions. All 1,262 statements agreed, 139 of them with an error. Another 82 change one table under two names, and got 1235.

## Review by a second model

| Check, on real processes | Result |
|---|---|
| Random upserts of 3 to 1,500 rows beside MySQL 8.4.2, and an insert beside a waiting upsert | Three faults, recorded in [M401](bugs/M401-upsert-with-explicit-and-generated-ids.md). The earlier script had at most 6 rows, too few to reach 16 repetitions |
| 1,391 upserts after those fixes | Two differed. An upsert from a query reported an explicit id where MySQL reports 0, which is fixed. One left a gap like that of a repeated statement; three replays did not. Both primaries moved during that run, which is a likely but unconfirmed cause |
| 30 views after each of 25 DDL and `SET` statements, and after a dump and restore | MySQL's rows, except the documented 1356 for `SELECT * ... UNION` over a view that gained a column. Four of the statements are unsupported |
| Two builds whose b02c3719 router was killed, then an upgrade | Both indexes were dropped; rows and earlier indexes were intact. b02c3719 never resumes, reads or enforces such an index either |
| Upserts, deletes and global index builds on three routers, with a router and a node killed | No repeated id or unique value in 5,253 reads; 23 builds matched their table |

`CandidateIndex` filled a `HashMap` inside a program that threads may share. A node has a program cache for each thread, so only the new test met it.
