# K28: A revert beside old or empty disks stops the shard

Verdict: open. Test: `RevertedPrimaryTest.shardRestartsAfterARevertAndTheLossOfTwoDisks` (expected to fail), `twoHoldersKeepAWriteAfterTheThirdIsRestored`

Known issue: If a primary is reverted with its memory while other replicas lose or restore their disks, its shard can stop with a fork. Choose a branch as the runbook says.

Found by a model's review with the simulator, in 20 of 400 seeds. [chained-checksums.md](../chained-checksums.md) shows that the election of a log that lacks the write loses nothing: the two holders stop and keep it.

In the test, a reverted primary writes a second branch and finds the fork, and two of the four followers lose their disks. The shard has no primary after 60 s.

**Cause.** The reverted replica counts as a third empty disk.

**Failed attempt.** The reverted primary counted as unverified instead, as it does after a restart. The shard still had no primary, since a voter on another branch counts as empty too.
`shardKeepsTwoCommittedBranchesUntilAnOperatorChoosesOne` also failed: one branch then won without an operator, and a holder of the other stopped with a conflict.

**Why no rule can choose.** The same five disks result if the second branch was committed on the two lost ones.
