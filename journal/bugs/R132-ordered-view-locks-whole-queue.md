# R132: A locking LIMIT on an ordered view with an IN subquery locks every row

Verdict: fixed. Tests: `LockingIT.limitOnOrderedViewWith*`, `reports.txt`

Found by a model tester of queries. After one worker's `LIMIT 1 FOR UPDATE SKIP LOCKED`, a second worker got no row. The fix of R36 caused it; no release has it.

**Cause.** The `IN` became a join, and the sort that restores the view's order read and locked all rows before the `LIMIT` applied.

**Fix.** In a statement that locks rows, `JoinInputs` keeps such an `IN` as a filter, which preserves the order without a sort.

**Siblings.** The release also locked surplus rows with an outer `ORDER BY`, or with `EXISTS` instead of `IN`.
Under a locking `LIMIT` with its own `ORDER BY`, the view's order is now dropped, as in MySQL, so the view is merged and gets the plan of its table. Without one, a correlated subquery runs for one row at a time, since a batch locked its rows in advance.

**Cost.** That is one round trip for each row that the `LIMIT` examines. `SKIP LOCKED` on an ordered view of a join that is then sorted by several tables is error 1235, as it is on that join.
