# R127: A default read misses the cascade of a repeated UPDATE

Verdict: fixed. Test: `DefaultReadIT.readIncludesCascadeOfUpdateThatItsRouterHasRepeated`

Found by a model tester of sessions. Two routers acknowledged the same change of a parent's key. With replicas 300 ms behind, the second router then returned the child's old key in 20 of 20 reads, and as often after an upsert. The release has it too, and R33's fix missed it.

**Cause.** The repeated statement found its row unchanged, and sent nothing to the children's shards. `SkippedShards` counted matched rows, and ignored upserts.

**Fix.** It counts changed rows for such statements. That missed a row that changes in another column, which became R136.

**Cost.** As in R33: that router's default reads wait for the statement's position.
