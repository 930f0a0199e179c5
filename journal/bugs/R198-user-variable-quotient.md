# R198: A quotient of a `DECIMAL` user variable has fewer digits than MySQL's

Verdict: fixed. Test: `session_settings.txt`, `NamedLockTest`

A lead of a model tester of clients. After `SET @total = 10.00`, `ROUND(@total / 3, 10)` was 3.333333, and in MySQL 3.3333333330. Values that a write stored were equal.

**Cause.** The variable had the type of its value. MySQL types it `DECIMAL(65,30)`, and the type's scale decides how many digits of a quotient are shown.

**Fix.** As an operand of arithmetic it has that type. Giving it the type everywhere was not built: MySQL prints the value's own digits for the variable alone, in `CONCAT`, `IF` and `CAST`, and elsewhere only trailing zeros differ. The manual lists that.

The same tester saw `SELECT GET_LOCK(...)` take the lock under `sql_select_limit = 0`, where MySQL evaluates nothing. It now takes none, and gets 1235 as with `LIMIT 0`.

**Cost.** Such results print 30 decimals, as in MySQL.
