# K27: One statement holds a router's event loop for about a second

Verdict: open. Test: `LongPlanningTest.otherConnectionIsServedWhileTheLargestJoinIsPlanned`

Known issue: planning a join of 61 tables with 1,024 conditions, or a cascade to nearly 100,000 rows, delays the other connections of one router thread by about 1 s.

Found by a model that tried the planner's limits. Measured again on real processes with default heaps, on three cores of a busy machine, beside six connections that repeated `SELECT 1`:

| Statement | Its duration | The slowest `SELECT 1` |
|---|---|---|
| `EXPLAIN` of that join, first run | 1.5 s | 1.4 s |
| Five more runs | 0.66 to 0.85 s | 0.61 to 0.83 s |
| `DELETE` of a parent with 95,000 children | 10.3 s | 0.88 s |

No request failed. Whether the cascade's delay was one task or a lack of CPU was not separated.

**Cause.** The planner runs in one task of the connection's event loop.

**Attempt.** A profile of the six runs has no single step to bound. The search for a join order has 158 of the planner's 290 samples, and [a budget on it](../merge-planner.md) was tried before, so about 0.3 s would remain.
A lower limit on joins would refuse statements that the release runs.

[`plan-on-worker-thread.patch`](../alternatives/plan-on-worker-thread.patch) plans such a statement on a worker thread. In one run each of the test's join as a `SELECT` with `LIMIT 0`, on a busy machine, the slowest `SELECT 1` fell from 1.2 s to 87 ms, or 5.0% of the statement.
The test itself, with `EXPLAIN`, still failed. By reading, the worker also uses the session's state while a `KILL` or a close can change it, loses the planner's warnings, and ends the router on an unexpected exception. It was not kept.
