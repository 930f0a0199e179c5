# The digits of a quotient in reports

**Problem.** MySQL computes `n / 7` and `AVG(n)` with 9 fractional digits, and a temporary table rounds them to 4. So `AVG(n) * 100` depends on where the plan has such a table.
Model testers had found this in grouped joins, beside window functions and in `INSERT ... SELECT`.

| Option | Result |
|---|---|
| Refuse quotients in groups and windows | Not built: it fails ordinary reports |
| Predict MySQL's default plan | [Tried before](bugs/X-sql-quotients-depend-on-plan.md). It needs MySQL's cost model |
| Give the result of some plan of MySQL | Chosen |

**Method.** A throwaway generator produced aggregates of quotients over one or two tables, with filters, `DISTINCT`, `HAVING`, `ROLLUP`, windows and sorts. A result counted as right if MySQL 8.4.2 gave it
for one of up to 108 combinations of `SQL_BUFFER_RESULT`, `SQL_BIG_RESULT`, `SQL_SMALL_RESULT`, `JOIN_ORDER`, `NO_BNL` and index hints. The statements differ between rows, except in the last two.

| Rule added | Statements | Given by no plan |
|---|---|---|
| Window results, and the operands beside them, are rounded | 1,500 | 163 |
| Groups that are computed in order and then stored have rounded results | 2,000 | 48 |
| A single group is not stored | 4,000 | 12 |
| `ROLLUP` of a join rounds each argument | 4,000 | 2 |
| Failed: a window's average is always rounded | 4,000 | 9 |
| Instead: a window's average of a single group is its argument | 4,000 | 0 |

In the last run, 163 results needed a hint. `nested_values.txt` has a case for each rule.

**Wrong guess.** Every remaining difference was taken for another plan's result. The first row disproved that: `SELECT SUM(n / 7) * 100 ... GROUP BY id ORDER BY 1` rounds under every plan that was tried.

**Three and four tables.** A second model generated these. No plan gave 2 of 2,500 results: MySQL does not read a `LEFT JOIN`'s table in advance after another one of several rows.
With that rule in `SingleRowJoin`, none of 5,000 differed, nor any of 2,500 further statements on one or two tables.

**`INSERT ... SELECT`.** No hint gave 5 of 91 results. Three are fixed: the target also counts inside a materialized derived table, and reading it rounds the arguments of a single group.
MySQL gives the other two with `NO_SEMIJOIN` (`mysql-plans.txt`). Further cases showed that derived tables of one row are not buffered (`InsertRounding`).
