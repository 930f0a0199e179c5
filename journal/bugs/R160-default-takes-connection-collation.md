# R160: A DEFAULT expression takes the collation of the inserting connection

Verdict: fixed. Test: `framework_functions.txt`

Found by a model tester of clients. `DEFAULT (LOCATE('A', 'bab'))` stored 0 from a connection with `utf8mb4_bin`, and 2 from others and in MySQL.

**Cause.** The default was bound like a value of the statement.

**Fix.** Its literals have the default collation, as when DDL checks it or fills existing rows.

**Cost.** None.
