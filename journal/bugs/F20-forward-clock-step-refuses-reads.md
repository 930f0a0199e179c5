# F20: A forward step of all wall clocks refuses replica reads for 0.5 s

Verdict: fixed. Test: `RevertedMachineTest.wallClockStepOnAllMachinesKeepsThePrimaryEvenWhileASiteIsDown`, `WallClockStepScenarioTest`

Found by a model tester of the core. After a step of 5 s or more, reads in all sites got 9001 for 0.51 to 0.56 s.

**Cause.** A step is the only local evidence of a suspension, so it ages every freshness proof. The replica must not answer until it has a new one, which an idle shard gets every 500 ms. The router took five refusals, or five reports of an unreadable replica, for an outage.

**Fix.** While the shard has a known primary, `ReplicaCall` asks the replicas again until the read is 1 s old. The replicas' checks are unchanged. A shard without a quorum has lost its primary long before its proofs expire, so it is refused as fast as before.

**Rejected by argument.** Waiting only after a step of the router's own clock misses a step on the nodes alone (`stepOnNodesAloneRefusesNoRead`). Waiting on the replica would delay the failover from one that is cut off.

**Cost.** A read that no replica can serve, although a primary is known, gets its 9001 after 1 s instead of at once.
A `READ ONLY` transaction that began before the step can still get 9001, since its cut then counts as 5 s old. The fix ran only in the simulator.
