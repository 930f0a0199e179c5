# R66: A condition on the right side of a LEFT JOIN runs as a cross join

Verdict: fixed. Test: `JoinGrowthTest`

Found by a model tester of queries. `LEFT JOIN ... WHERE r.buyer_id IN (SELECT ...)` did not end in 30 s with 50,000 and 20,000 rows.

**Cause.** `JoinOrder` took all inner inputs before an outer join, even one whose only condition reads that outer join.

**Fix.** The outer join goes first if the next inner input has no join key, and a condition of an inner input waits for an outer join.

**Cost.** None.
