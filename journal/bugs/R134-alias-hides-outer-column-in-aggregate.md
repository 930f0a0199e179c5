# R134: An aggregate in ORDER BY gets error 1111 if an alias has the name of an outer column

Verdict: fixed. Test: `reports.txt`

Found by a model tester of queries, with `SELECT SUM(quantity * price) AS price ... ORDER BY SUM(quantity * price)` in a subquery whose enclosing query has the column `price`. The fix of R101 caused it; no release has it.

**Cause.** `SelectList.createArgumentResolver` tried the aliases before the enclosing queries, and rejected the alias of an aggregate.

**Fix.** In `ORDER BY`, the outer column takes precedence over the alias of an aggregate or window function. `HAVING` keeps error 1111, as in MySQL.
