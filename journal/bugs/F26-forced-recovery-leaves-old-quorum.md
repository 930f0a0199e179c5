# F26: A forced recovery beside a rebuild leaves the old machine a quorum

Verdict: open. Test: `UndetectableFaultTest.forcedRecoveryWithARebuiltNodeLeavesNoOldQuorum`

Found by a model tester of the fix of F16. Three nodes hung. The operator rebuilt one on a new machine, and forced a recovery with it and the other two. The three old processes resumed, cut off from those.
They elected a primary and acknowledged a write, which was lost when the sides met. By reading, `replace-node` has the same gap.

**The part that is fixed.** A router that had seen the recovery went back to the old quorum once the recovered replicas fell silent. On real processes it acknowledged a write that was then lost, and its
locking read missed 20 rows. It now uses no replica whose recovery epoch is below the highest that it has seen (`ShardHealthTest.replicasThatMissedAForcedRecoveryAreNotUsed`), and refuses both.
Cost: after a whole shard is restored from backups that precede a forced recovery, the routers must be restarted.

**Refusals that do not help.** Requiring all five replicas to run only makes the operator rebuild the other two: the three old processes still learn nothing. Refusing while a missing node's port accepts
connections detects a stopped process, but not a partition, which looks like a destroyed host. Passing the epoch between routers races with the first request of one that resumes, and reaches none that is cut off.

**Why no fix exists for the rest.** The three old processes and their router receive nothing from the recovered side. Their inputs are those of a pause and the loss of a two-replica site, after which they must serve.
A lease does not help, since they renew it among themselves. The recovered side has the inputs of three destroyed machines, which is the case that the command exists for, so it cannot refuse either.
Only the operator can tell a hung machine from a destroyed one.

**The argument holds for any design.** Let O be the three old processes and their router, and N the other two replicas with the rebuilt one.

1. N's two original replicas are destroyed with their site. O must acknowledge writes within 30 s, for as long as the site is gone.
2. O's machines are destroyed, and the operator rebuilds one and forces a recovery. N must acknowledge writes, or a shard that lost three machines never serves again.
3. No message passes between O and N, and the operator acts as in 2. O has the inputs of 1 and N those of 2, so both acknowledge writes, which can conflict.

A fix must give up 1 or 2. Counting no rebuilt node, or requiring every router to confirm the new epoch, gives up 2. A lease from outside the quorum gives up 1 if its grantor is in N's site,
and 2 if it is among O's machines. What remains is a channel that works across the partition, such as control of the machines' power, which only the operator has.
A router that stored the epoch would remove one trigger, its own restart, but not run 3. That was not built: a restored shard would then stay unusable until a file is deleted on every router.

**What changed.** The runbook has a step that powers those machines off before the recovery, and the command says so in its dry run. Without the old machines, at most two replicas miss the recovery.

**The two sides are now different clusters** ([cluster-generations.md](../cluster-generations.md), `ClusterGenerationIT`). No process of O connects to one of N, a router stores its side,
and no write of O is discarded until an operator starts its nodes with the new topology file. They are then unverified, and form no quorum. The expected failure above is run 3 with the old file, which no design prevents.

Known issue: Three nodes that are only hung or cut off during a forced recovery, one of them the old machine of a rebuilt or replaced node, can continue as a separate cluster. Routers that also missed the recovery then acknowledge writes that the recovered cluster lacks. Power off those machines before `force-recovery`.
