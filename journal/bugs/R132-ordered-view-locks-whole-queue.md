# R132: A locking LIMIT on an ordered view with an IN subquery locks every row

Verdict: partly fixed. Test: `LockingIT.limitOnOrderedViewWithInSubqueryLocksOnlyItsResult`

Found by a model tester of queries. After one worker's `LIMIT 1 FOR UPDATE SKIP LOCKED`, a second worker got no row. The fix of R36 caused it; no release has it.

**Cause.** The `IN` became a join, and the sort that restores the view's order read and locked all rows before the `LIMIT` applied.

**Fix.** In a statement that locks rows, `JoinInputs` keeps such an `IN` as a filter, which preserves the order without a sort.

**Left.** The tester saw surplus locks in the release too, with an outer `ORDER BY` or with `EXISTS` instead of `IN`. This fix does not address them (`LockingIT.limitOnOrderedViewWithOuterOrderLocksOnlyItsResult` and `limitOnOrderedViewWithExistsLocksOnlyItsResult`, expected to fail).
On real processes, five such statements on the table itself each locked one row, by a prefix join. That plan needs a stored table, and an ordered view stays a derived one. Merging it under an outer `ORDER BY` was not tried.
