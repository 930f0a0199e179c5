# R22: Two references to one common table return different rows

Verdict: fixed. Test: `PlanIndependenceTest`

Found by a model tester of queries. With `ROW_NUMBER()` or `LIMIT` over an order with ties, 8 of 50 rows were their own predecessor.

**Cause.** Each reference had its own plan and execution. Pushed conditions, pruned columns and page boundaries broke ties in different ways.

**Fix.** The first reference that runs stores all rows and columns in `SharedRows`, and the others replay them. No condition is pushed into such a table.
The same holds for an uncorrelated derived table in a correlated subquery or recursive step, which ran once for each execution.
A table that only selects, joins and concatenates rows is not shared, since every plan gives the same rows.

**Left.** A common table that reads columns of an enclosing query is stored for each of their values. Above an eighth of the query memory, those that nothing is reading are evicted.
A later reference then computes the rows again, with the same plan, and page arrival could still break a tie in another way. This was not seen, and has no test.

**Cost.** A shared table is computed whole, as in MySQL, even if each reference selects one key. It can spill.
