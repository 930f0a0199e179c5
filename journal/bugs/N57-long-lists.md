# N57: A row IN without an index, and a long CASE, cost rows times terms

Verdict: fixed. Test: `EvaluationCostTest.longHavingConditionCanBeCancelled`, `EvaluationCostTest.listOutsideAFilterShortensPages`

Found by a model tester of SQL: a row `IN` of 2,000 rows over 20,000 rows took 14.6 s, against 0.35 s for a scalar list.

**The reported statements break no promise, and are as slow as before** (9.3 s against 0.07 s on a loaded machine). Their results are right. The planner
shortens their pages by the size of their expressions (`rowListAndLongCaseShortenPages`), so a node serves others between pages, and `KILL QUERY` and timeouts apply there.

**Three related forms did hold an event loop, and are fixed.**

| Form | Cause | Fix |
|---|---|---|
| A long list outside a filter, or with a column among its candidates | The planner took every list for a binary search | A linear search counts its steps, which end the page |
| A long list in a filter on large values | The first 16 rows of each page searched it linearly | It is sorted before the first row |
| A long `HAVING` or select list over many groups | The router evaluated all groups in one task, which no `KILL` could interrupt | It yields after 2^21 steps |

**Cost.** Such statements take more pages.
