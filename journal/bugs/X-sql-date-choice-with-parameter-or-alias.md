# X-sql: CAST of a choice of dates adds the digits of a time to a parameter or an alias

Verdict: fixed. Test: `ValuesIT.cellgateGivesTheExpectedValues`

As first reported: `CAST(COALESCE(?, datetime) AS DECIMAL)` gives 20200131000000 for a date parameter where MySQL gives 20200131, and so can a `CAST` of an alias of `COALESCE(date, datetime)` in `HAVING` or `ORDER BY`; `IF` and `CASE` differ too. Cast each argument instead.

Found by the model that fixed [F138](F138-cast-of-coalesced-date.md), in 134 of 1,107 statements aimed at these forms. They also differ before that fix.

**Cause, inferred from the results.** The parameter has its derived type, `DATETIME`, before the `CAST` is bound, whereas MySQL keeps the date. MySQL reads an alias as a `DATETIME` only if its plan stores it in a temporary table.

**Failed attempt.** Converting the branches of an alias fixed 54 statements and broke 42, so it was undone. No fix was tried for the parameter.

Another 15 statements succeed where MySQL gives error 3065: `SELECT DISTINCT e ... ORDER BY CAST(e AS SIGNED)` and the like.

## Resolution

A date that is sent for such a parameter now stays a `DATE`. So a `CAST` gives MySQL's value, and arithmetic is error 1235, as for a `DATE` column.
For the alias, MySQL gives cellgate's result with `SQL_BUFFER_RESULT` (`mysql-plans.txt`).

**Failed attempt.** Refusing every such choice as a number also failed parameters with a time and `NULL`, which agreed with MySQL.
