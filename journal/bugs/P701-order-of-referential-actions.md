# P701: Referential actions change other rows than in MySQL

Verdict: fixed or refused, before any release. Tests: `ConstraintTest.refusesDeleteWhoseActionsChangeItsSelection`, the end of `foreign_keys.txt`

| Cause | Fix |
|---|---|
| A DELETE selected all rows first. MySQL runs each row's actions before it tests the next, so `WHERE boss IS NULL` and `LIMIT` deleted other rows | `DeleteActions` refuses such statements |
| Actions ran in the order of their names. InnoDB orders them by the parent's index first | The same order |
| A DELETE had no defined order of rows, which decides whether RESTRICT fails | The order of its scan |
| A DELETE reported rows that its cascade had deleted as matched | It counts only its own |
| An UPDATE of a child's primary key did not check or lock its parents. By reasoning, the row could then escape a search for children at READ COMMITTED; 2,900 racing deletions did not show that | It checks them, as InnoDB does |
