# R58: A few hundred concurrent UPDATE statements without an index depose the primaries of 256 shards

Verdict: fixed. Test: `WideWaitScenarioTest.probesDoNotGrowWithTheSquareOfTheShardCount`, `WideBurstScenarioTest`

Found by a model tester of overload. Of 450 such statements none committed, 277 primaries stepped down, and another table took no write for 21 s.

**Cause.** Each statement waited on every shard, and repeated a probe on each. The blocker's router copied each probe to every shard on which the blocker waited.

**Fix.** An event loop of a router forwards at most 2,000 probes a second, and none into a full connection. A node follows at most 25,000 edges a second, and a wait starts only four probes.
A [wait-for graph](../deadlock-detection.md#a-wait-for-graph-behind-the-probes) finds the cycles that they miss.

That was not enough: with the whole cluster on three cores of a busy machine, 402 primaries still stepped down. The statements' own 115,000 requests arrive within 2 s.
So an event loop now starts locking statements of 64 or more shards at 2,500 requests a second, and refuses with 9002 one that would wait over 3 s. With a burst of 2,048 requests, 21 primaries stepped down. With 512, none did, and the other table's longest pause was 4 s. Each is one run.

**Cost.** An event loop starts about ten locking statements a second that reach all of 256 shards. Beyond the rates of probes, a deadlock lasts about a second. While a statement waits, its event loop sends each primary a request every 400 ms.
Until cluster version 8 is active there is no graph, so such a deadlock can last until the lock wait timeout.
