# R161: The AUTO_INCREMENT option applies to a table without such a column

Verdict: fixed. Test: `framework_functions.txt`

Found by a model tester of clients. `ALTER TABLE t AUTO_INCREMENT = 9223372036854775807` made every insert into a table without a primary key fail with 1467. An earlier `AUTO_INCREMENT = 5000` also applied to a column that was made automatic later. MySQL ignores both.

**Cause.** The option was stored for any table, and a hidden row id uses the same counter.

**Fix.** `TableBuilder` keeps it only with a declared column. `ALTER TABLE t AUTO_INCREMENT = 1` repairs an affected table.

**Cost.** None.
