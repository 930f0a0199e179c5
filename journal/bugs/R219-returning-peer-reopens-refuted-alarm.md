# R219: A node that returns from a lost site stops shards that were serving

Verdict: fixed. Test: `RevertedMachineTest.returningPeerDoesNotReopenARefutedAlarm`

Found by a model tester of the core, on real processes. It was a regression of [R203](R203-suspended-peers-refute-revert.md)'s veto, and 7db1afcd does not have it.
Site c was killed, and sites a and b were suspended for 8 s. They refuted each other's alarms and committed again. When one node of site c returned, the shards that also needed the other lost their primaries, with four intact replicas running.

**Cause.** Only a gain consumed a step of the wall clock. The returning peer's last sample was from before the step, so its first answer was a proof on all survivors at once, long after they had voted and committed.

**Fix.** A step can be confirmed only until 2 s after its first refutation. An alarm probes all peers at once, so those that run have answered by then.

The tester then read that a step also stayed open if its alarm ended by a catch-up. `returningPeerDoesNotConfirmALateCorrectionAfterACatchUp` showed that, and either end now starts the 2 s.

**Rejected by reading.** Forgetting the step at its first refutation: two near peers that were suspended too would answer before a distant one that was not, and end the veto for all of the node's shards.

**Cost.** A peer that returns later no longer vetoes the refutation, also for the node's other shards, whose alarms may still be open. A peer that returns within those 2 s still does, and the shard then waits for all five replicas, as R203 records.
