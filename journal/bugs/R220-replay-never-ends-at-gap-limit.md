# R220: A replay never ends once the log after its gap reaches the node's limit

Verdict: fixed. Test: `LogGapTest.replayEndsAlthoughTheLogAfterItsGapReachesTheLimit`

Found by a model tester of [gaps](../log-only-voters.md), on real processes; a regression of [R71](R71-site-loss-during-rebuild.md)'s fix. With a limit of 10 MB and a link of 1.9 times the write rate, a returned node's lag grew from 30 to 45 s in 82 s. No write was lost.

**Cause.** At the limit the replica refuses entries, and so lags. Once it lagged by more than it had stored, it dropped that log and skipped again. Each cycle added twice the limit to the gap.

**Fix.** A replica that has reached the limit skips nothing more until it has caught up, unless it waits for a copy. It fills its gap, and then replays as 7db1afcd does.
The tester's script then caught up in 55 s (one run). The test is deterministic, and fails without the fix.

**Failed attempt.** Allowing each skip that leaves a shorter gap. In the simulator, at 1.5 times the write rate, the gap went only from 1,317 to 1,072 entries in 180 s.

**Cost.** Such a replica counts toward no quorum until it has caught up, so a site loss meanwhile stops its shard ([N58](N58-site-loss-waits-for-state-transfer.md)). It counted for part of each cycle before.
[R225](R225-low-disk-space-disables-skips.md) was a regression of this fix.
