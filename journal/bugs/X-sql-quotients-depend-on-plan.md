# X-sql: Grouped quotients are rounded in other plans than in MySQL

Verdict: fixed. Test: `MySqlDefectIT.cellgateGivesTheResultOfTheEquivalentStatement`, `ScriptComparisonIT.scriptAgreesWithMySql`

As first reported: with `GROUP BY` in a join, or on a column that `WHERE` fixes, `AVG(n/7)` or `SUM(n/7)` can round each quotient to four digits where MySQL does not, or the reverse. `CAST` the quotient to the scale that you need.

Found by the model that fixed [F132](F132-one-row-join-rounds-quotients.md). Of 36,826 statements aimed at this rounding, 7,271 differ, before and after that fix.
`SELECT AVG(n / 7) FROM t WHERE g = 1 GROUP BY g` gives 0.57140000, and 0.57142857 in MySQL.

**Cause.** MySQL rounds if its plan groups in a temporary table, and `AggregateRules` only approximates that plan. MySQL removes constant grouping keys, takes `BETWEEN 1 AND 1` for an equality, chooses its own join order,
and obeys `SQL_BIG_RESULT` and `SQL_BUFFER_RESULT`.

**Failed attempt.** Omitting the rounding whenever all grouping keys are constant, with one search for constant tables beside `DISTINCT` too, fixed 3,914 more statements than F132's fix, and broke 381 that agreed. MySQL still rounds with `SQL_BUFFER_RESULT`,
in some `STRAIGHT_JOIN`s, and if the key equals a value of another type: a `TIME` and text, an integer and a string variable or a `DECIMAL` column. It was undone. A refusal would fail ordinary reports.

## Resolution

MySQL gives cellgate's result for the reported statement with `SQL_BUFFER_RESULT` (`mysql-plans.txt`). A comparison with all of MySQL's hinted plans then found results that none of them gave.
[quotient-digits.md](../quotient-digits.md) has those, and their fixes.
