# R214: A forced recovery can start an epoch below that of its generation

Verdict: fixed. Test: `DelayedAcceptanceIT.candidateThatHasNotAcceptedStartsTheEpochOfItsGeneration`

A model tester of recovery saw epoch 1 in generation 8147, once. The test sends the acceptance only to the emptied nodes of a real cluster, and got epoch 1 in generation 5978.
Two recoveries could so get epochs out of order, as in [F140](F140-earlier-recovery-outranks-later.md). The tester's one attempt to lose a write that way failed.

**Cause.** Only `AcceptDataLoss` gave a replica the lowest epoch. A candidate can win on the acceptances of its voters, before its own arrives or after a restart.

**Fix.** A candidate also takes the epoch of its process's [cluster generation](../cluster-generations.md), which every member stores before the first acceptance is sent.

**Rejected by argument.** Letting only an accepting candidate win: the replica with the newest log forgets its acceptance in a restart, and no other can be elected.

**Cost.** None. A candidate of 7db1afcd still has the fault.
