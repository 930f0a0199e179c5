# F40: A chain of 700 lock waits deposes the shard's primary

Verdict: fixed. Test: `WaitChainScenarioTest.probesOfAnAcyclicChainTakeFewStepsPerWaiter`

Found by a model tester of the lock fixes; 8202c94 does not have it. 700 transactions each waited for the one before. The primary's event loop stalled for up to 3.6 s, it stepped down, and they got 1213.

## Cause

The fixes of N47 and C1 let every waiter's probe follow the whole chain, with a frame to the router at each step: n²/2 steps a round, and five rounds in the first second.

## Fix

After eight hops, a probe stops at a transaction whose priority is above its initiator's, as in Chang and Roberts' election. The priority is a hash of the transaction id, so the
expected length of a probe is about 8 + ln n in any order of ages. Every member still finds a short cycle at once (C1). The member with the highest priority finds a cycle of any length (N47), and the
youngest is still the victim.

| Simulator events per waiter and round, 300 waiters | Before | After |
|---|---|---|
| One shard, and two | 106 and 362 | 24 to 28 |

A budget of steps for each loop iteration was rejected: a real deadlock's probe would queue behind the chain's n² steps.

## Cost

A cycle of over eight transactions can last until a repeated probe, up to 800 ms longer. The probe has one more field.
Rows with many shared holders needed [another fix](X-nodes-shared-holders-depose-primary.md).
