# R100: A subquery behind CASE, IF or OR fails for rows that do not reach it

Verdict: partly fixed. Tests: `reports.txt`; expected to fail: `OpenDifferenceIT.uncorrelatedSubqueryBehindTrueConditionAgrees`, `derivedColumnOfUnmatchedRowAgrees`

Found by a model tester of queries. `CASE WHEN JSON_VALID(body) THEN (SELECT ...) END` was error 3141 from five rows on.

**Cause.** A batch ran each correlated subquery for all its rows.

**Fix.** `SubqueryGuard` evaluates the expression up to the subquery, without warnings, and the batch takes only the rows that reach it.
Catching the batch's error instead would continue a statement after a failed request to a shard.

**Left.** An uncorrelated subquery in a condition that the shards evaluate runs first, so its error 1242 arises even if no row needs it. A derived table that is not merged computes its columns for rows that the join discards.
An expression with `RAND` or `UUID` has no guard.

**Cost.** The condition before a correlated subquery is evaluated twice.

**Attempt.** [`guarded-subqueries-on-router.patch`](../alternatives/guarded-subqueries-on-router.patch) keeps a condition with a guarded subquery on the router, and the first expected failure then passes.
But `id = 1 OR id = (SELECT MIN(...)) FOR UPDATE` became a full scan and locked a row that MySQL leaves free. And `v > 0 OR id = (SELECT ...)` lost a 1242 that MySQL raises although no row needs the subquery.
It was not kept. The derived table's column was not attempted.
