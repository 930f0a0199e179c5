# R59: Slow joins keep the cluster overloaded

Verdict: fixed. Test: `SlowScanScenarioTest.manySlowStatementsRetainAtALimitedRateAndOutliveTheHistory`

Found by a model tester of overload. On 256 shards, 15% of the joins succeeded 30 s after a pause of 3 s, and one node held 9,993 retained cuts.

**Cause.** Each statement that ran for 1 s retained its cut on every shard in three sites. Those requests slowed the next statements beyond 1 s.

**Fix.** `RetentionQueue` lets an event loop retain 128 shards a second, after a burst of 1,024. Statements above that wait in order, and share one `RetainHistory` a second, as open transactions do. On three cores of a busy machine, one run of the tester's script served 100% of 59 statements a second 30 s after the pause, and one with 7db1afcd served 19% of 80. Both rates were half the measured capacity.

**Cost.** A statement that waits depends on the replicas' history, which is shorter when memory is short. Since [R167](R167-queued-retention-fails-long-statements.md), it waits until its cut is 6 s old at most.
