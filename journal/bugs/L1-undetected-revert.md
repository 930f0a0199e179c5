# L1: A short or traceless revert leaves a replica verified

Verdict: open. Test: `UndetectableFaultTest.brieflyRevertedReplicaLosesNoWrite`, `RevertedPrimaryTest.laggingFollowerClosesNoPositionAboveAForgottenWrite`

Found by a model, by reading. A machine is reverted with its memory after it has acknowledged a write. The other two holders fail, and it elects a primary with the two lagging replicas.

**Why no fix exists.** The reverted process has the memory, disk and clocks of one that was briefly slow, and the two peers that it reaches never saw its later state.
All three have the same inputs in both histories. In the other one they are three verified replicas after a site loss, and must elect. A lower tolerance than 1 s only moves the limit, since a revert
can be shorter than a round trip. Detection takes a counter outside the machine.
A commit on four replicas, or an election by four, would tolerate it, but either stops a shard when its two-replica site is lost.

**The part that is fixed.** A write that three other replicas still hold is never lost ([M101](M101-reverted-primary-commits-alone.md)). [The rejected fixes](../limits-of-five-replicas.md) cover the rest.

A follower that loses its disk after the revert no longer accepts the reverted primary's closed positions ([P401](P401-unverified-follower-accepts-closed-position.md)).

**An attempt at the wrong read.** [quorum-closed-positions.patch](../alternatives/quorum-closed-positions.patch) closes a position only after a quorum has acknowledged a later append, and no longer closes one below an uncommitted entry.
`laggingFollowerClosesNoPositionAboveAForgottenWrite` then passes. It was not kept:

- It only narrows the bug. A reverted primary and two lagging followers are a quorum, with the inputs of a site loss.
- 10 of the 225 simulator tests that were run with it fail. An idle primary's closed position was 153 ms old where 40 ms is required, and an idle shard kept up with a busy one in 8 of 200 samples instead of over 180.
  A requested position took 86 ms instead of under 60. A site's cut is its lowest closed position, so every read with a fresh token would wait for another site. Some of the other failures only assume the old rule; they were not examined.

Known issue: If a machine is reverted with its memory by under 1 s, or so that no clock shows it, and then reaches a router or replica that has missed or lost its last writes, reads there can miss those writes. They are lost if fewer than three other replicas still hold them. Reboot a reverted machine instead of resuming it.

Simulator seed 1028982 met this bug once. A move had just removed `shard-0-a-0`, which missed entry 37, and then accepted a closed position above it from the reverted primary.
`PrimaryReverter` is meant to avoid that case, and its check of the other replicas passed without the removed one. The simulator is unchanged.
