# L1: A short or traceless revert leaves a replica verified

Verdict: open. Test: `UndetectableFaultTest.brieflyRevertedReplicaLosesNoWrite`, `RevertedPrimaryTest.laggingFollowerClosesNoPositionAboveAForgottenWrite`

Found by a model, by reading. A machine is reverted with its memory after it has acknowledged a write. The other two holders fail, and it elects a primary with the two lagging replicas.

**Why no fix exists.** The reverted process has the memory, disk and clocks of one that was briefly slow, and the two peers that it reaches never saw its later state.
All three have the same inputs in both histories. In the other one they are three verified replicas after a site loss, and must elect. A lower tolerance than 1 s only moves the limit, since a revert
can be shorter than a round trip. Detection takes a counter outside the machine.
A commit on four replicas, or an election by four, would tolerate it, but either stops a shard when its two-replica site is lost.

**The part that is fixed.** A write that three other replicas still hold is never lost ([M101](M101-reverted-primary-commits-alone.md)). [The rejected fixes](../limits-of-five-replicas.md) cover the rest.

A follower that loses its disk after the revert no longer accepts the reverted primary's closed positions ([P401](P401-unverified-follower-accepts-closed-position.md)).

Known issue: If a machine is reverted with its memory by under 1 s, or so that no clock shows it, and then reaches a router or replica that has missed or lost its last writes, reads there can miss those writes. They are lost if fewer than three other replicas still hold them. Reboot a reverted machine instead of resuming it.

Simulator seed 1028982 met this bug once. A move had just removed `shard-0-a-0`, which missed entry 37, and then accepted a closed position above it from the reverted primary.
`PrimaryReverter` is meant to avoid that case, and its check of the other replicas passed without the removed one. The simulator is unchanged.
