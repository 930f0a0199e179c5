# R136: A default read misses the cascade of a repeated write that also sets another column

Verdict: fixed. Test: `DefaultReadIT.readIncludesCascadeOfUpdateThatItsRouterHasRepeated`

Found by a model tester of client histories. It is R127 with `updated_at = NOW(6)` in the statement: up to 10 of 12 reads returned the child's old key.

**Cause.** `SkippedShards` assumed that a changed row had started its cascade. A row that changes only in another column starts none.

**Fix.** An `UPDATE` or upsert that assigns a referenced column counts as skipping shards, whatever its row counts.

**Cost.** After each such statement, all default reads of its router wait for its position. That was not measured.
