# R36: A view's ORDER BY is lost beside an IN subquery

Verdict: fixed. Test: `PlanIndependenceTest.orderedViewKeepsItsOrderBesideSubqueries`

Found by a model tester of queries. `SELECT ... FROM ranking WHERE id IN (SELECT ...) LIMIT 3` returned three arbitrary rows of the ordered view.

**Cause.** The `IN` became a join, whose order depends on estimates and on spilling.

**Fix.** If the only table is an ordered derived table, `JoinInputs` numbers its rows, and a sort after the joins restores the order.
That also covers a view with `LIMIT`, whose `ORDER BY` could not move outward. A join that keeps its order would read a spilled partition for each row.

**Cost.** One more sort, so such a query reads the whole view before its first row.
