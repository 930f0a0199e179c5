# F68: A long deadlock through rows with many shared holders takes up to 45 s to detect

Verdict: fixed. Test: `WideCycleScenarioTest.cycleIsFoundWithoutQueueingForEachStep`

Found by a model tester of the [limit on probe steps](X-nodes-shared-holders-depose-primary.md), which caused it. Cycles of 12 to 30 members, each waiting for a row with 20 more holders, took 3 to 45 s.

**Cause.** Concurrent probes competed for the node's one permit, and a probe spent the permits of its first steps also when a later step refused it.

**Fix.** A node follows another 25,000 such edges a second, in bursts of 2,500, without permits. The same cycles then took at most 1 s, in two runs.

**Cost.** While other waiters use up both rates, such a cycle is still slow to detect, and its members can get 1205 first.
