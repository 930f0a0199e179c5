# F124: Verified replicas that missed a forced recovery block the election, and `force-recovery` too

Verdict: fixed. Test: `AbandonedHistoryTest.forcedRecoveryCountsVerifiedReplicasThatMissedThePreviousOne`

Found by a model tester of the recovery fixes; a regression of F92. Two replicas crashed and missed a forced recovery. One of the other three was lost, and the two restarted.
Four verified replicas elected no primary, their notes gave no reason, and `force-recovery --accept-data-loss` failed after 60 s.

**Cause.** Since F92, a voter whose commit the candidate lacks counts as an empty disk unless it has accepted data loss. A verified replica ignored that acceptance.

**Fix.** For 55 s after the command, a verified replica names no commit in its vote for a log that is as new as the newest listed one, and in a later recovery epoch than that commit.
Without the command, votes count as before. The status and the manual state the exception to the quorum rule.

**Rejected by argument.** Omitting the commit whenever the voter has seen a later epoch: a replica that was restored from an abandoned history spreads such an epoch too, which is F92.

**Wrong guess.** That one command always suffices. Replicas whose engines hold the discarded writes rebuild after the election, and then count as empty disks until the command is repeated.

**Cost.** The shard still waits for the operator, as it does when all five run and one of the three has an empty disk. Before F92 it recovered by itself in the tester's runs of both cases.
