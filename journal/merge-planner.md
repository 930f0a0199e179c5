# Merging the parser, expressions and planner

The query branch had moved planning from one class to query blocks, while the released branch fixed the old class. Both had changed parameter and result types.

## Decisions

| Subject | Decision |
|---|---|
| Parameter and result types; `TRUE` and `FALSE` | The released rules, plus the new functions. One line of the query branch merged without a conflict and gave an assigned `TIME` six fractional digits; `values.txt` caught it |
| `ANALYZE TABLE` | Collects statistics. A dump's `UPDATE HISTOGRAM` is still ignored |
| Index lookups of a `TIME` or of malformed text (F73, F105, F126) | Applied to each block when it is planned. At binding, a merged view would not yet have the outer query's unique key. A malformed parameter is not pushed into a derived table, where it would mean another number |
| Rounded quotients (F106, F132) | Decided on the logical join, so it does not matter whether the shards or the router join. See [quotient-digits.md](quotient-digits.md) |
| Impossible conditions (N34) | A join runs behind a filter on its constant condition. A check in each route was not enough: a derived table was still read |
| Casts of dates (F138, F148) | In the binder, which all paths share. Each has a case with a subquery |

## Found by the audit

| Fault | Fix |
|---|---|
| `JSON_ARRAY`, `JSON_OBJECT` and `JSON_SET` held a tree of every argument, and a path any number of steps (as in N54) | Text, or the token limit of one tree |
| A derived column, subquery, aggregate or window function had a column's coercibility. With `SET NAMES ... COLLATE utf8mb4_bin`, `note IN (SELECT 'a' ...)` missed rows | A slot carries its `Derivation` |
| Nested set operations had each level's own type; an `ENUM` beside `NULL` became text | The type of all leaves. A sorted inner level of another type is refused |
| A `FLOAT` or a quotient united with text had other digits | Refused: MySQL's depend on the column's length |
| `MIN(t) = '10:00'` compared times, also in the released branch | A computed `TIME` compares as text |
| A `RANGE` frame did not overflow; a write could read its table through a view's subquery; a subquery could read an aggregate's alias | Errors 1690, 1443 and 1235 |
| A row alias made the columns of a subquery ambiguous | The check skips subqueries |
| Merged derived tables gave a join more than 64 inputs, and an internal error | Merging stops at 61 tables |
| An unread locking subquery of a derived table did not run | It runs if the statement locks |

## The generated comparisons

The two branches had the same exclusions in `DifferentialIT`, so the generators are the released ones. `NestedQueryIT` had omitted seed 6, subqueries in correlated derived tables, and a row `NOT IN` beside `WITH`.
With those and seeds 0 to 11, 6 of 4,800 queries differed. One compared a prepared statement with MySQL's text statement. Five reduced to three defects of MySQL, which `mysql-defects.txt` now shows.
The generator therefore also writes an equivalent query without those forms, and a query that differs must give MySQL's result for that one.
`INTERSECT` and `EXCEPT` inside subqueries are still not generated; that defect has a pair too.

| Run on the merged code | Statements | Differences |
|---|---|---|
| `NestedQueryIT`, new seeds 1000 to 1019 | 8,000 | None. 10 needed MySQL's plain plan or the equivalent query |
| `DifferentialIT`, the documented seeds 1000 to 1199 | 100,000 | None |
| `DifferentialIT`, seeds 9000 to 9199 | 100,000 | 5 |

One of the five was a wrong value, and is fixed: a `CAST` to an integer rounded `UNIX_TIMESTAMP` in a branch of `CASE` (9188). That range was not run again.
The others were run again and reduced. `differences.txt` has the warning (9066) and the type of a malformed parameter (9175).
`mysql-defects.txt` has `NULLIF(1.0, bigint)` (9181), and `BETWEEN` of bounds that are equal only in the connection's collation (9199).

## Found by a second model

It compared the merged code with the release and with MySQL 8.4.2.

| Fault | Fix |
|---|---|
| New refusals failed statements that the release answered as MySQL does: `NULLIF` as a date, a parameter beside a `DATETIME`, and an empty parameter in `BETWEEN` | Removed, or limited to the values that differed |
| The joins of all operands of a `UNION` added up to its depth, so 100 joins of three tables were error 1473 | Each operand has its own depth |
| A `UNION` of 2,000 constant rows was refused | A separate limit of 10,000, planned in 0.5 s |
| A `DELETE` joined to a view whose `IN` subquery reads the target was error 1443 | Accepted, as in MySQL |
| `SELECT DISTINCT t.*` of a join was refused if `t` had a JSON column, also in the release | Accepted with the primary key, which makes equal rows one stored row |
| A `UNION` of 16 joins, each of 61 tables and 960 conditions, held an event loop for 9 s | A limit on the total size of the joins. One such join still takes 1 s |

The times are single runs on an overloaded machine.

**Wrong guess.** The search for a join order was taken for the cause of those 9 s, which were measured with a budget on it. Most of the time is in the steps that examine every condition, so the budget was removed.

**Still refused.** `NULL + INTERVAL` is now a string, so `GREATEST` beside a date, `TIME` and `EXTRACT` refuse it, as they already refused a quoted date in its position.

**Statistics.** MySQL gave the same results for `mysql-plans.txt`, `mysql-defects.txt`, `differences.txt`, `nested_values.txt` and `values.txt` without statistics and with `ANALYZE TABLE` after each insert,
apart from the `ROW_COUNT()` that `ANALYZE` itself resets. The generated comparisons were not checked in this way.
