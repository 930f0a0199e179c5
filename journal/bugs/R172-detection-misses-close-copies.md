# R172: The detection of a split transaction misses disk copies that are seconds apart

Verdict: fixed. Test: `RestoredShardScenarioTest.restoreReportsAPartialTransactionOnlyIfAShardLacksIt`

Found by a model tester of the fix of [X-restore](X-restore-backups-of-different-times.md). Six nodes were copied within 0.5 s. After the restore 13 of 24 rows had an `UPDATE`, and nothing reported it.

**Cause.** A shard recorded only a gap of 5 s or more. That assumed that the downtime counts, but positions stop with the cluster. The first test kept its routers running, which hid that.

**Fix.** A shard keeps its last eight gaps: every change of term, and any second without an entry, as when its clock jumps to another shard's. It reports those of the last 10 minutes.

**Cost.** Up to 129 bytes in a report, for 10 minutes after elections.
