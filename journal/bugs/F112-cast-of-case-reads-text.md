# F112: A `CAST` of a `CASE` to a number reads the text of a date, time or `ENUM`

Verdict: fixed. Test: `ValuesIT.cellgateGivesTheExpectedValues`

Found by a model tester of the SQL fixes, also in b7c6b2fb. `CAST(IF(c, time_column, n) AS DECIMAL(20,6))` gave 10 for 10:00:00, and MySQL 100000.

**Cause.** An implicit conversion to a number converted each branch, but `CAST` converted the common type, which is a string. A `DATE` beside a `DATETIME` so gained the digits of a time.

**Fix.** `CAST` converts these branches too. A cast of a string `CASE` to an integer still reads the text, as in MySQL. That fixed 91 of the tester's 3,380 statements, and broke none.

**Cost.** None. Two related forms remain in W8.
