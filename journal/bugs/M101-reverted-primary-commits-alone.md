# M101: A reverted primary commits an entry that no follower holds

Verdict: fixed. Test: `RevertedPrimaryTest.primaryIsDeposedAndItsFollowersKeepRunning`

Found by a model that reviewed a design, with scripted messages on the released `Consensus`. A primary was reverted with its memory by 80 ms. It reused an index, and counted the four
acknowledgements of the forgotten entry for the new one. All four followers then stopped with a conflict.

**Cause.** Acknowledgements, commit indexes and votes named an entry by term and index, which are unique only if a primary forgets nothing.

**Fix.** [Chained checksums](../chained-checksums.md), with `ForkedFollowerTest`, `ForkedPrimaryTest` and the mutants `fork-*`.

**Cost.** Eight bytes per entry, and one entry id per acknowledgement and vote.
