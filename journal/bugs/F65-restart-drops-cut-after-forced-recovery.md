# F65: A restart releases a cut that is later than the forced recovery, and a copy keeps an earlier one

Verdict: fixed. Test: `ForcedRecoveryScenarioTest.restartKeepsCutRetainedAfterRecovery`

Found by a model tester of the operator's commands. An export began just after `force-recovery`, and its holders restarted 20 s later. All released the cut
with "its shard had a forced recovery", so `--resume` failed.

A cut had no epoch. A replica released all cuts whenever its applied epoch changed, and at a start took the previous epoch from its engine, which trails the log.

The model that fixed it found the reverse, which is worse, and showed it in the simulator (`holderThatMissedRecoveryLeavesNoCopyOfItsCut`): a holder that was down during the recovery
offered its cut before it applied the new epoch, and replicas in the new epoch copied and kept it. An export could then contain discarded writes.
By reading, a crash between a state transfer and the deletion of the checkpoint also kept such a cut.

Now a cut has the epoch that its first holder had applied, in its stored description and in offers. A replica releases the cuts of lower epochs than its applied one. It refuses
their offers, and the sender then releases its own. A holder that has reached no peer since the recovery still serves its cut, because it cannot know better.

Not chosen: comparing the cut's position or log index with the epoch's first entry. The discarded history uses the same indexes, and can have later positions.

Cost: version 4 of the description, and a field in `OfferSnapshot`. An older description gets the epoch of its checkpoint's stored entry, which a copy lacks.
So the upgrade releases copied cuts on a shard that ever had a forced recovery.

A second model checked the changed setup of `recoveryReleasesRetainedSnapshots`. A disk budget of 1 GiB instead of 1 byte removes another cause of a release, and the retried write precedes every fault, so neither loosens it.
But since this fix, that test also passed if a replica released nothing itself, because a peer's refusal released the cut. `recoveryReleasesCutThatIsOfferedToNoPeer` fails then (mutant `recovery-keeps-retained-cut`).
