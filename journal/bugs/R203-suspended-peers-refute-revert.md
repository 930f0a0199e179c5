# R203: Two suspended peers refute the alarm of a reverted machine

Verdict: partly fixed. Tests: `RevertedMachineTest.suspendedPeersDoNotRefuteAWallClockStepThatAPeerHasConfirmed` and `peersThatKnowOfTheirEarlierSuspensionRefuteNothing`. `UndetectableFaultTest.revertBesideTwoSuspendedPeersLosesNoWrite` is expected to fail.

With the two partial fixes below, 49,996 of seeds 300,001 to 350,000 pass: 347476 and the three lock backlogs of K19 remain.

Found by simulator seed 8661. `node-c-0` and `node-a-0` were reverted by 4.5 s, and the first was then suspended for 1.8 s. Three lagging nodes were suspended for 5.4 s meanwhile.
They elected a primary that lacked committed entries, and `node-a-1`, which had them, stopped with a conflict.
Seed 105589 repeats it: `node-a-1` was reverted by 2.1 s while both nodes of site c were suspended for 2.5 s, and voted as verified. In seed 111071 two reverted machines did so beside a suspended site, also with [gaps](../log-only-voters.md) disabled. Both pass with a quarter of the tolerance, and 207763 with a sixteenth. Seed 118452 has the same faults, and no gap.

**Cause.** A machine whose wall clock steps asks two peers whether their monotonic clocks kept pace with its own. `node-c-0` had missed 6.3 s and its peers 5.4 s, which is within the tolerance of 1 s.
With a tolerance of 0.7 s for the refutation the seed passes, which confirms the cause and fixes nothing: the test loses the write with equal times.

**What the machines knew.** Each seed was traced with every alarm and refutation printed. A "gain" is that of a peer's clock, which shows that the observer has missed time.

| Seed, commit | The reverted machine | Its refuters | With the fix |
|---|---|---|---|
| 8661, 92254d79 | `c-0` had seen a gain of 1.7 s. `a-0` saw none, since its peers had missed about as much time, or more | `a-0`'s were suspended, and had only steps of their own clocks | Fails |
| 105589, 97c40963 | `a-1` had seen a gain of 2.0 s, 2.3 s earlier | Both were suspended, and had seen a gain 1 ms earlier | Passes |
| 111071, 97c40963 | All three of site c had seen site b gain 3.0 s | Each other, and the suspended site a. There two nodes saw a gain 50 ms after resuming, and one saw none | Passes |
| 118452, 97c40963 | `a-0` and `b-1` had seen three or more peers gain 2.2 s. After a later revert, `c-0` had seen two | Each other, and the suspended `b-0`, which had seen a gain too. `a-0` and `b-0` later refuted `c-0`'s alarm, from references before their own faults | Passes |
| 207763, 5bf8e69f | `a-2` had seen three peers gain 2.7 s | The reverted `a-0`, which had a peer's memory as proof, and `c-0`, which had seen gains 4.6 s earlier. `a-2`'s reference predated that suspension | Passes |
| 342979, fef2f8b9 | `a-0` had seen a gain of 2.8 s. `b-1` saw none, nor did `b-0` after its second revert | Each other, and `c-0`, which had seen a gain after its own earlier revert | Passes |
| 347476, fef2f8b9 | `b-0` saw no gain | Both were suspended meanwhile, and saw no gain | Fails |

A fix changes a schedule from its first effect on, so a pass is weak evidence. For 105589 and 207763 the veto was also enabled only at the revert, and they passed. Enabled only at its second revert, 118452 still fails; the first had already verified `a-0` and `b-1`.

**Fix: a veto.** A forward step of the machine's own wall clock, and a gain in an interval that contains it, are a proof that no peer refutes. The node's replicas stay unverified until they catch up.
A step of all wall clocks shows no gain, so it is refuted as before. The new tests are deterministic, and seeds 1 to 1,000 pass; no real machine was reverted.

**Fix: a refuter's own proof.** The veto does not help a machine that sees no gain, as `b-1` in 342979. So a `Response` says when its sender last had a proof, and a reference from before that refutes nothing.
This needs cluster version 8, and adds 8 bytes. It has not run beside a real 7db1afcd; `Version7FormsTest` has the old form. A refuter that restarts forgets its proof.

**Fix: the gains of two peers.** Seed 123 with two nodes per site committed two entries at one index, on 1750bcff with a prototype's timing. The prototype was not the cause.
`b-0` and `b-1` were reverted by 3.13 s, and `c-0` was suspended for 3.61 s. The three refuted each other, and elected `c-0` without the entries from 58 on.
Nothing had corrected the wall clock of `c-0`, so it had no proof, although its position clock had stepped and both nodes of site a had gained 3.3 s on it 6 ms before the refutation.
A step of any clock and the gains of two peers in one interval are now a proof too. The seed passes with it, and has the same schedule up to that proof.
The first version failed `twoReturningPeersDoNotRepeatTheProofOfASuspension`: a returning site brings a position step of its own. So, as in [R219](R219-returning-peer-reopens-refuted-alarm.md), a peer's gain counts only until 2 s after the first end of an alarm in its interval.

Whether that seed passes still depends on a few milliseconds. With an early version of [partitions](../node-partitions.md), only one node of site a had answered `c-1` when `b-0` and `b-1` refuted its alarm, and the seed failed again.
Four of the shard's five machines had missed about the same time, which is the remaining case below.

**Rejected.** A new clock id after each proof would need no field, but by reading it loses the evidence of peers' memory in a later revert. Letting every gain veto fails two new tests: one peer whose monotonic clock jumps makes all others unverified, and a returning peer repeats a suspension that has been handled.

**Cost.** Machines that are suspended together no longer verify each other once they have seen a gain. If three of a shard's replicas are unverified, its next election needs all five.

**Why no fix exists for machines that miss their time together.** The three machines see a forward step of their wall clocks, monotonic clocks that agree, and two silent peers. Those are the inputs of a time correction during a site loss, in which they must elect ([F125](F125-position-jump-makes-restarted-node-unverified.md)).
Refusing both would let one step of a time server stop every shard until the lost site returns. It would also only narrow the bug, since without a corrected wall clock this is [L1](L1-undetected-revert.md).
It takes three machines that miss the same time, as [L2](L2-three-restored-replicas.md) takes three restored ones.

**Seed 52145 on bec8c80b** is the one failure of seeds 50,001 to 62,000. A model traced it to this limit. All five machines are suspended for 2.5 s, and the primary is reverted by 2.7 s. The difference is below the tolerance of 1 s, so two peers refute its alarm.
It then wins an election with two replicas that a link failure had left behind, and lacks one committed entry, apparently a no-op. An intact replica detects the conflict and stops.
