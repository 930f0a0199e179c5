# R140: Adding a generated column with a unique key gets 3170 for a row far below the limit

Verdict: fixed. Test: `ProgramBoundsTest.uniqueKeyOnANewGeneratedColumnAcceptsALargeRow`

Found by a model tester of writes, on real processes. `ADD digest CHAR(32) AS (MD5(LOWER(body))) STORED, ADD UNIQUE KEY (digest)` failed on one row of 7 MB. Release 7db1afcd completes it: the fix of R60 caused this.

**Cause.** Each read of a staged column computed its expression again, and a global unique key reads it many times for each row. R60 put all those reads under one `ValueBudget`.

**Fix.** `PendingDefinition.convertRow` keeps the generated values in the cache of the `StoredRow`, which the next row discards.

**Not changed.** A row that is not a `StoredRow`, such as the new values of a client's write during the job, still computes the expression for each read. That case was not run.

**Cost.** None measured.
