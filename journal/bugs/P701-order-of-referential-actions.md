# P701: Referential actions change other rows than in MySQL

Verdict: fixed or refused, before any release. Tests: `ConstraintTest.refusesDeleteWhoseActionsChangeItsSelection`, the end of `foreign_keys.txt`

| Cause | Fix |
|---|---|
| A DELETE selected all rows first. MySQL runs each row's actions before it tests the next, so `WHERE boss IS NULL` and `LIMIT` deleted other rows | `DeleteActions` refuses such statements |
| Actions ran in the order of their names. InnoDB orders them by the parent's index first | The same order |
| A DELETE had no defined order of rows, which decides whether RESTRICT fails | The order of its scan |
| A DELETE reported rows that its cascade had deleted as matched | It counts only its own |
| An UPDATE of a child's primary key did not check or lock its parents. By reasoning, the row could then escape a search for children at READ COMMITTED; 2,900 racing deletions did not show that | It checks them, as InnoDB does |
| A DELETE with a join selected all rows, and deleted in the order of its target list. MySQL deletes from the first table of its join order while it joins, and then in the order of `FROM` | `JoinedDeleteOrder` picks a first table whose actions cannot change the selection, or refuses the statement |

For the last cause, a model tester ran 1,000 joined DELETEs on 40 random schemas of three tables, and tried every join order in MySQL. 913 had the result of its default plan, 25 that of another, 62 were refused, and none differed.
