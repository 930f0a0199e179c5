# R101: Valid report queries get errors 1055, 1054 and 3586

Verdict: fixed. Tests: `reports.txt`, `values.txt`, `differences.txt`

Found by a model tester of queries.

| Statement | Cause | Fix |
|---|---|---|
| A subquery reads the alias of a computed group key: 1055 | `GroupingCheck` saw only the columns behind the alias | It exempts columns that subqueries read only through such aliases. With `ROLLUP` it is error 1235, since the key would not be NULL in the totals |
| `ROWS ? PRECEDING`: 3586 | `PREPARE` plans with NULL for each parameter | The binder accepts it, and the execution checks the value |
| `HAVING SUM(alias)`: 1054 | The argument saw only the tables | In `HAVING` and `ORDER BY` it sees the select list next |

**Cost.** None.
