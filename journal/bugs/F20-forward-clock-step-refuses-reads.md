# F20: A forward step of all wall clocks refuses replica reads for 0.5 s

Verdict: open. Test: `RevertedMachineTest.wallClockStepOnAllMachinesKeepsThePrimaryEvenWhileASiteIsDown`, `WallClockStepScenarioTest.stepOfThirtySecondsRefusesNoRead` (expected to fail)

Found by a model tester of the core. After a step of 5 s or more, reads in all sites got 9001 for 0.51 to 0.56 s.

**Cause.** A step is the only local evidence of a suspension, so it ages every freshness proof. The replica must not answer until it has a new one, which an idle shard gets every 500 ms.

**Why it stays.** The promise is that a step changes no answer and causes no election. The tester saw neither a stale read nor an election, and 9001 may be retried. The manual now states the refusal.
