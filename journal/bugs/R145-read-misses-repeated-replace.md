# R145: A default read returns a child that a repeated REPLACE has deleted

Verdict: open. It has no test yet.

Found by a model tester of the fix of R136, which misses it; 7db1afcd has it too. Two routers acknowledge the same `REPLACE` of a parent whose child has `ON DELETE CASCADE` and a global unique index.
With 300 ms of lag, the second router returned the deleted child in 5 of 12 reads, and in none with a non-unique index.

**Cause**, from reading. The second `REPLACE` finds no index entry, and so sends nothing to the child's shard. `SkippedShards.maySkipShards` ignores `REPLACE`.

**Fix left to try.** Count a `REPLACE` with a `routerTarget` whose table has referenced columns, and add the case to `DefaultReadIT`.
