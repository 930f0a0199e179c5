# F106: A grouped `LEFT JOIN` of one row rounds a quotient that MySQL does not

Verdict: fixed. Test: `ValuesIT.cellgateGivesTheExpectedValues`

Found by a model tester of [those fixes](X-sql-values-of-seeds.md). Beside `COUNT(DISTINCT)`, `AVG(o.n / 7)` was 0.57140000, and 0.57142857 in MySQL and b7c6b2fb, if `WHERE o.id = 1` fixed the primary keys of both tables.

**Cause.** `AggregateRules` assumed a temporary table for every grouping key from the right side. MySQL reads a table with a constant unique key in advance, so its columns are constants.

**Fix.** Such tables do not count. Of 1,104 generated grouped joins, the 7 regressions are gone and the 164 fixed ones remain.

**Cost.** None.
