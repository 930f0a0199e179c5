# R21: DISTINCT loses the order of its input when it spills

Verdict: fixed. Test: `PlanIndependenceTest.distinctKeepsTheOrderOfItsInput`

Found by a model tester of queries. After about 72,000 rows, `SELECT DISTINCT ... ORDER BY` continued in the order of the select list, so pages repeated and omitted rows.

**Cause.** `DistinctRows` restored the order of its deferred rows by their sort key. An input that is already ordered has no sort keys.

**Fix.** Deferred rows are numbered, and return in arrival order.

**Cost.** Eight bytes for each spilled row.
