# F26: A forced recovery beside a rebuild leaves the old machine a quorum

Verdict: open. Test: `UndetectableFaultTest.forcedRecoveryWithARebuiltNodeLeavesNoOldQuorum`

Found by a model tester of the fix of F16. Three nodes hung. The operator rebuilt one on a new machine, and forced a recovery with it and the other two. The three old processes resumed, cut off from those.
They elected a primary and acknowledged a write, which was lost when the sides met. By reading, `replace-node` has the same gap.

**Why no fix exists.** The three old processes and their router receive nothing from the recovered side. Their inputs are those of a pause and the loss of a two-replica site, after which they must serve.
A lease does not help, since they renew it among themselves. The recovered side has the inputs of three destroyed machines, which is the case that the command exists for, so it cannot refuse either.
Only the operator can tell a hung machine from a destroyed one.

**What changed.** The runbook has a step that powers those machines off before the recovery, and the command says so in its dry run. Without the old machines, at most two replicas miss the recovery.

Known issue: If a forced recovery counts a rebuilt or replaced node whose old machine is only hung or cut off, that machine and two others can form a second quorum, whose acknowledged writes are lost. Power off the old machines before `force-recovery`, and keep them off.
