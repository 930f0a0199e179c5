# R50: An account locks tables and rows without write rights

Verdict: fixed. Test: `AccountRulesTest.preparedLockTablesKeepsItsDatabase`, `viewGivesNoRightToLockItsTables`

Found by a model tester of drivers. A prepared `LOCK TABLES` locked a table of another database after `USE`, and `FOR UPDATE` on an own view locked rows that the account could only read.

**Cause.** The check and the lock resolved the name in different databases. The tables behind a view needed only `SELECT`.

**Fix.** Both use the statement's database. A statement that locks a view's rows needs write rights on all tables of its plan.

**Cost.** Such a statement also needs write rights on the tables of its subqueries.
