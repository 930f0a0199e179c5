# X: ROLLBACK TO chooses another savepoint than MySQL

Verdict: fixed. Test: `SavepointNameTest.namesIgnoreAccentsButNotTrailingSpaces`

A model tester's lead. `ROLLBACK TO e` did not find the savepoint `é`. If both existed, it undid more than MySQL, where the second replaces the first.

**Cause.** Names were compared without case, but with accents.

**Fix.** They are compared by `utf8mb3_general_ci` without padding, which agrees with MySQL 8.4.2 for `é`, `ß` and a trailing space.

**Cost.** None known.
