# R33: A default read misses a repeated write by a global key

Verdict: fixed. Test: `DefaultReadIT.readIncludesDeleteThatItsRouterHasRepeated`

Found by a model tester of promises. After a router had acknowledged a repeated `DELETE` by a unique column, 18 of 40 reads through it returned the row.

**Cause.** The statement found no index entry, so it never asked the row's shard. The router recorded only the entry's key as recently written.

**Fix.** `SkippedShards` tells from the plan whether a locking statement can miss a shard in that way: through a global index, a join or a cascade. Unless it has found its one row, the router records its position for all keys when the transaction ends.

**Cost.** After such a statement, all default reads of that router wait for its position, as after a write to their own keys. That was not measured.

A model tester of sessions found a case that the first fix missed: a repeated `UPDATE` or upsert matches its row, finds it unchanged, and starts no cascade. Such statements now count changed rows (`readIncludesCascadeOfUpdateThatItsRouterHasRepeated`).
