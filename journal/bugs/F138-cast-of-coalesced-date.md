# F138: CAST of a coalesced DATE appends the digits of a time

Verdict: open. Test: `OpenDifferenceIT.coalescedDateAsDecimalAgrees`

Known issue: `CAST(COALESCE(date, datetime) AS DECIMAL)` gives 20200131000000 for a date where MySQL gives 20200131, and so do `IFNULL` and `AS DOUBLE`. Cast each argument instead.

Found by a model tester of the operator's commands, on 9fd846e0. Eight of 630 statements aimed at F112 differed, in one run. The cause was not examined.

No fix was tried.
