# R156: SET autocommit = 1, autocommit = 0 does not commit

Verdict: fixed. Test: `TransactionTest.eachAssignmentThatEnablesAutocommitCommits`

Found by a model tester of clients. A later `ROLLBACK` undid writes that MySQL 8.4 commits. So it did after `BEGIN` and `SET autocommit = 0, autocommit = 1`.

**Cause.** `SET` compared only the last value with the one before the statement.

**Fix.** Any assignment that turns autocommit on commits, also beside an assignment of `read_cut`.

**Cost.** None is known.
