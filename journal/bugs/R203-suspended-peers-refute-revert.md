# R203: Two suspended peers refute the alarm of a reverted machine

Verdict: open. Test: `UndetectableFaultTest.revertBesideTwoSuspendedPeersLosesNoWrite`, expected to fail.

Found by simulator seed 8661. `node-c-0` and `node-a-0` were reverted by 4.5 s, and the first was then suspended for 1.8 s. Three lagging nodes were suspended for 5.4 s meanwhile.
They elected a primary that lacked committed entries, and `node-a-1`, which had them, stopped with a conflict.
Seed 105589 repeats it: `node-a-1` was reverted by 2.1 s while both nodes of site c were suspended for 2.5 s, and voted as verified. In seed 111071 two reverted machines did so beside a suspended site, also with [gaps](../log-only-voters.md) disabled. Both pass with a quarter of the tolerance, and 207763 with a sixteenth. Seed 118452 has the same faults, and no gap.

**Cause.** A machine whose wall clock steps asks two peers whether their monotonic clocks kept pace with its own. `node-c-0` had missed 6.3 s and its peers 5.4 s, which is within the tolerance of 1 s.
With a tolerance of 0.7 s for the refutation the seed passes, which confirms the cause and fixes nothing: the test loses the write with equal times.

Seeds 207763 and 342979 appear to be a narrower case, which may have a fix: a refuting peer had missed as much time earlier, and the reverted machine's last sample of it was older than that.

**Why no fix exists for machines that miss their time together.** The three machines see a forward step of their wall clocks, monotonic clocks that agree, and two silent peers. Those are the inputs of a time correction during a site loss, in which they must elect ([F125](F125-position-jump-makes-restarted-node-unverified.md)).
Refusing both would let one step of a time server stop every shard until the lost site returns. It would also only narrow the bug, since without a corrected wall clock this is [L1](L1-undetected-revert.md).
It takes three machines that miss the same time, as [L2](L2-three-restored-replicas.md) takes three restored ones.
