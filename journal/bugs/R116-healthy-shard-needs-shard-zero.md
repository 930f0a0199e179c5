# R116: INSERT ... SELECT without a table needs shard 0

Verdict: fixed. Test: `QueryFootprintTest.insertFromAQueryWithoutTablesUsesOnlyTheShardOfItsRow`

Found by a model tester of the core. While shard 0 had no quorum, `INSERT ... SELECT` of constants or `JSON_TABLE` got 9003 for rows of other shards.

**Cause.** A write's source that sent no batch checked the versions of its tables and views on shard 0.

**Fix.** That check goes to a shard of the write's first batch. A write without any batch sends none, and the router then checks its catalog as after any such statement.

**Cost.** None: the check is still one round trip.
