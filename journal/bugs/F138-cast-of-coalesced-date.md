# F138: CAST of a coalesced DATE appends the digits of a time

Verdict: fixed. Test: `ValuesIT.cellgateGivesTheExpectedValues`

Found by a model tester of the operator's commands, on 9fd846e0. `CAST(COALESCE(date, datetime) AS DECIMAL)` gave 20200131000000, and 20200131 in MySQL. Eight of 630 statements aimed at F112 differed.

**Cause.** MySQL converts the chosen argument to the number. [F112](F112-cast-of-case-reads-text.md) did so only for the branches of one outermost `CASE`.

**Fix.** `CAST` converts the branches of `COALESCE`, `IFNULL`, `ANY_VALUE` and `CASE` at any depth. For an integer it does so only in `CASE`, as MySQL does. `ANY_VALUE` also hid such a choice from the refusal of implicit conversions, and no longer does.
Of 6,904 generated statements, 603 more agree with MySQL, 56 wrong results became error 1235, and none became wrong. Of the 149 that still differ, 134 have [a parameter or an alias](X-sql-date-choice-with-parameter-or-alias.md).

**Failed attempt.** Converting the branches of an alias too gave 42 new differences, most in grouped statements, where MySQL reads a `DATETIME` from its temporary table.

**Cost.** 42 statements that agreed are now error 1235. Forty are arithmetic on `ANY_VALUE` of such a choice, as in `ANY_VALUE(COALESCE(date, datetime)) + 0`. Two select `DISTINCT COALESCE(MAX(date), MAX(datetime))` and sort by its `CAST`.
