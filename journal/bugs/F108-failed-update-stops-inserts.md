# F108: An UPDATE that cannot read the counter stops the table's inserts

Verdict: fixed. Test: `IdCounterTest.rangeIsUsableWhileAnUpdateWaitsForTheCounter`

Found by a model tester of the fix of [F93](F93-restore-repeats-generated-ids.md). While the counter's shard had no quorum, one `UPDATE` of the `AUTO_INCREMENT` column made inserts on healthy shards get 9003.

**Cause.** To force its read of the counter, the statement invalidated the range for all connections of the router.

**Fix.** The need for that read belongs to the statement.

**Cost.** Concurrent such statements on one table and router read the counter one after another. The `UPDATE` itself still needs the counter's shard.
