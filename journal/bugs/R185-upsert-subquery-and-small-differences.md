# R185: An upsert's subquery reads an ambiguous column, and three small differences

Verdict: fixed. Tests: `joined_writes.txt`, `key_parts.txt`, `time_zones.txt`, `mysql-plans.txt`, `ConnectionIT.bytesOfACastAreRefusedIfTheConnectionEncodesThemOtherwise`

Model testers of the fixes left these as leads. Each was repeated on real processes beside MySQL 8.4.

| How it showed | Cause | Fix |
|---|---|---|
| `ON DUPLICATE KEY UPDATE b = (SELECT a + 1)` stored the source's `a`, where MySQL gives 1052 | Only a name outside a subquery was also looked up in the target | `InsertPlanner.isSourceColumn` decides every name |
| Its sibling: after `SELECT MAX(a)` without `GROUP BY`, `b = a` was 1052 | Only `GROUP BY` hid the source's columns | Any grouping does |
| `d \| UNIX_TIMESTAMP(t)` rounded a fraction, as did shifts and counts such as that of `LEFT`. A `CAST` to `UNSIGNED` did not, and MySQL's does | Only `CAST` took the whole seconds | `Coercions.toLong` and the bit operators do |
| `REPLACE` of an equal row counted 2 rows instead of 1. The prefix was irrelevant: any table with a unique key and no primary key did that | The row id counted as a column and as a unique key | Both are omitted, and so is an earlier key with a NULL |
| On a latin1 connection, `HEX(CAST(name AS CHAR))` was `C3A9` instead of `E9`. `LENGTH` and hashes differed too, also for four-byte characters on utf8mb3 | MySQL converts to the connection's character set | Inside a function that reads bytes, such a character is error 1235 (`ConnectionEncoding`) |

**Not a bug.** `INSERT ... SELECT` keeps the order of an ordered view. MySQL does so too if it does not merge the view, as with `NO_MERGE`.

**Rejected.** Refusing every such `CAST` would refuse `CAST(document AS CHAR) LIKE ...` on utf8mb3 connections once one row has an emoji.

**Left.** Checks and generated columns keep the old meaning of `UNIX_TIMESTAMP`, since stored rows depend on it. A scalar subquery's `UNIX_TIMESTAMP` is still rounded.
A `CAST` whose bytes are read through an alias, a derived table or a subquery is still UTF-8. The manual lists these.

**Cost.** None measured.

**Regression.** A model tester of the fix found that a latin1 or utf8mb3 reader got 1235 from a view with such a `CAST`. A view now reads UTF-8 for every reader (`ConnectionIT.bytesOfACastInAViewDoNotDependOnItsReader`).
It does not store its creator's character set, as MySQL's does. A statement's own `LENGTH(CAST(...)) > 0` is still refused, although its result would agree.
