# F132: A grouped join of one row rounds quotients

Verdict: fixed. Test: `ValuesIT.cellgateGivesTheExpectedValues`

Found by a model tester of the core, on 9fd846e0. `AVG(o.n/7)` gave 0.57140000, and 0.57142857 in MySQL. Of 468 statements aimed at F106, 117 differed.

**Cause.** `AggregateRules.adjustAggregates` looked for constant tables only beside `DISTINCT`. If every table has a constant unique key, MySQL reads them all in advance and needs no temporary table.

**Fix.** `SingleRowJoin` recognizes such a join, in any order of the tables and through chains of equalities. Of 36,826 generated grouped statements, 4,502 more agree with MySQL, and none that agreed differs.
The 7,271 that differ before and after are [another bug](X-sql-quotients-depend-on-plan.md).

**Cost.** None.
