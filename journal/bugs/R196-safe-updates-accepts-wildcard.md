# R196: `sql_safe_updates` lets `LIKE '%...'` delete a whole table

Verdict: fixed. Test: `session_settings.txt`

Found by a model tester of clients, also in 7db1afcd. `DELETE FROM account WHERE email LIKE '%@%'` deleted all rows if `email` had an index. MySQL gives 1175.

**Cause.** The planner counted every `LIKE` on an index as a restriction. A plan serves all patterns, so it cannot see a leading wildcard.

**Fix.** The plan lists each way to restrict an index, with the `LIKE`s on which it depends, and each execution checks their patterns. `SafeUpdates` also accepts `NOT IN` on a key, and `IS NOT NULL` on a nullable one, as MySQL does.
The first fix judged only the chosen index. A model tester showed that it refused `email LIKE '%@a.com' AND created < ?`, which had worked.

**Cost.** `NOT BETWEEN` on a key and `WHERE 0` still get 1175, which MySQL runs.
