# R75: A router that is cut off keeps its clients for 10 s instead of 5 s

Verdict: fixed. Test: `CutOffRouterScenarioTest.onlyTheRouterOfAnIsolatedSiteIsCutOff`

Found by a model tester of overload. `/accepting` stayed 200 for 9.7 s of a partition, and queued requests exceeded a timeout of 10 s.

**Cause.** The router's 5 s began only when its replicas stopped being readable, 4.9 s after the partition. The test required that delay.

**Fix.** A router with no readable replica is also cut off once no node of another site has reported for 5 s. A failover in a connected cluster still has 10 s. Counting from the last advance of a shard came too late in the site of a primary, which keeps appending after the partition.

**Cost.** A partition of 5 to 10 s, or a stall of all nodes for that long, now closes the router's connections.
