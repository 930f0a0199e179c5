# R167: Long statements that wait for their retention fail on an idle cluster

Verdict: fixed. Test: `ReadOverloadScenarioTest.lastOfManySlowStatementsReadsAShardThatIsBeingWritten`

Found by a model tester of the core, as a regression of [R59](R59-slow-joins-sustain-overload.md). Of 90 streaming statements on 256 shards, the last got 9001 after a pause of 68 s.

**Cause.** `RetentionQueue` admitted one such statement every 2 s, and the history lasts 60 s. The test shows an earlier limit: replicas keep their freshness proofs for 10 s, so a later retention or read of a shard that is being written fails.

**Fix.** A cut that is 6 s old is retained whatever the rate. The tester's suggestion of 30 s would have left the earlier limit.

**Cost.** Statements that last over 6 s retain without a limit again. R59's joins no longer last that long, since [their excess is refused](../overload-recovery.md).
