# F133: A deadlock stays undetected if many shared holders also wait

Verdict: fixed. Test: `WaitingHoldersScenarioTest.cycleRollsBackOneMemberAndNoHolder`, `WideWaitScenarioTest.cycleBehindHundredsOfWaitersEndsWithOneVictim`

Found by a model tester of the core, on 9fd846e0. A cycle of 30 transactions, whose rows had 40 or 100 more shared holders that waited too, ended with 1205 instead of 1213 in 4 of 4 runs, and in 0 of 3 controls.

**Cause.** A probe needs all steps of its cycle at once, and the members' probes exhausted `WideStepLimit`. A refused step goes to the first 16 waiting holders, which never included the next member.

**Failed attempt.** Choosing the 16 at random found the cycle in none of the test's six cases: the choice must be right at every refused step of one probe.

**First fix.** A waiter at which another transaction's probe is refused queues for an exhaustive probe, which no rate or priority stops. It is the kind of probe that already followed a known cycle, so the protocol is unchanged.
A node starts one every 200 ms, in order of request. It passes to the holders of a lock once, however many of the transactions that it reaches wait for that lock.

On real processes with 100 holders, the first error was 1205 at the timeout of 15 s in 2 of 2 runs before the fix, and 1213 within 0.3 s in 2 of 2 with it.

**Second fix.** A cycle waited 200 ms for each waiter that was ahead in that queue, so behind hundreds of them its members still got 1205 first.
A [wait-for graph](../deadlock-detection.md#a-wait-for-graph-behind-the-probes) has replaced the queue. In the simulator, it ends a cycle behind 300 waiting holders within 1.5 s. [R58](R58-waiting-scans-depose-primaries.md) has its cost.
