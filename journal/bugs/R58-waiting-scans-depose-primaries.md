# R58: A few hundred concurrent UPDATE statements without an index depose the primaries of 256 shards

Verdict: fixed. Test: `WideWaitScenarioTest.probesDoNotGrowWithTheSquareOfTheShardCount`

Found by a model tester of overload. Of 450 such statements none committed, 277 primaries stepped down, and another table took no write for 21 s.

**Cause.** Each statement waited on every shard, and repeated a probe on each. The blocker's router copied each probe to every shard on which the blocker waited.

**Fix.** An event loop of a router forwards at most 2,000 probes a second, and none into a full connection. A node follows at most 25,000 edges a second, and a wait starts only four probes.
A [wait-for graph](../deadlock-detection.md#a-wait-for-graph-behind-the-probes) finds the cycles that they miss.

**Cost.** Beyond those rates, a deadlock lasts about a second. While a statement waits, its event loop sends each primary a request every 400 ms.
Until cluster version 8 is active there is no graph, so such a deadlock can last until the lock wait timeout.
