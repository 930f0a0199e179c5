# N17: A cross-shard transaction commits after the DDL that should abort it

Verdict: fixed. Test: `SchemaChangeScenarioTest.shardThatDidNotUseTheTableDoesNotPrepareAfterItsChange`

Found by model testers of SQL and of recorded histories, with no fault. A renamed table gained rows after `RENAME` had returned, and the scan after
`AUTO_INCREMENT = 1` missed ids, which were then generated again.

**Cause.** A shard checked only the guards of tables that the transaction had used on that shard. The commit position is that of the last PREPARE, and
another shard could prepare after the DDL.

**Fix.** Shards report their guards to the router, which sends all of them to every voter. Each PREPARE then precedes the DDL's on its shard.
A voter that never used the table can still have the previous DDL in doubt, so it compares the last logged value, decided or not
(`previousChangeThatIsInDoubtOnAnotherShardAbortsNothing`). A strong counter scan alone would have left `RENAME` wrong.

**Cost.** About 25 bytes per table in replies and commits. A transaction that only read the table, on a shard where it has no lock, now also gets 1213.

Mutant: `voter-checks-only-own-guards`.
