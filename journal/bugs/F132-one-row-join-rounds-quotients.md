# F132: A grouped join of one row rounds quotients

Verdict: open. Test: `OpenDifferenceIT.quotientInGroupedJoinOfOneRowAgrees`

Known issue: in a grouped join of single rows, `AVG(n/7)` or `SUM(n/7)` can round each quotient to four digits where MySQL does not. `CAST` the quotient to the scale that you need.

Found by a model tester of the core, on 9fd846e0. `AVG(o.n/7)` gave 0.57140000, and 0.57142857 in MySQL. Of 468 statements aimed at F106, 117 differed.

**Cause, by reading.** `AggregateRules.adjustAggregates` looks for constant tables only beside `DISTINCT`.

No fix was tried.
