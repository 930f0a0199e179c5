# K43: Unsupported variables, collations and character sets get other errors than 1235

Verdict: fixed. Tests: `VariablesTest`, `CollationTest`, `expressions.txt`, `ddl.txt`

Found by a model that compared the promises with the code. `SET div_precision_increment` was error 1193, `latin1_swedish_ci` 1273 and `latin1` 1115, which say that MySQL has no such name.

**Cause.** Nothing knew MySQL's names.

**Fix.** Setting a session variable of MySQL 8.4.2 that cellgate lacks is error 1235. So is one of its character sets, and a collation whose name has the form of one of theirs.
Reading such a variable stays 1193, by which a client can test whether a server has it.

**Cost.** A program that tests for the old codes must accept 1235.
