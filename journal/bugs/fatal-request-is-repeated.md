# A request that stops a node is sent to one node after another

Verdict: partly fixed. Test: `FatalRequestScenarioTest`, `FatalSchemaJobScenarioTest`, `NodeFailureCounterTest`

Found by a model that read the reports of statements that exhaust a node's heap or block its event loop. The router took each such failure for an ordinary one, and sent the request to the next primary or replica.

**Fix.** `NodeFailureCounter` counts the nodes whose connection closed while a statement was outstanding there. After two, the statement gets 9003, or 9001 on replicas, which the router does not retry. An unknown commit is resolved first.
The count passes to the router's next attempt after 1213. A planned transfer closes no connection. Nodes of one site that fail within a second count once, and so do requests that were sent before the previous failure.

A transaction of DDL, a schema job or a named lock keeps a count for each shard across its retries. After two primaries it fails with 9003, and a job is rolled back, also by a router that has resumed it.
One count for all shards was rejected by reading, since a crash of all nodes would reach it; `jobOutlastsACrashOfAllNodes` guards that.

**Cost.** A harmless statement that meets two failures in turn is refused too, and so is a job if one of its batches does.

**Limits.** This only reduces the damage of other bugs. A slow read is hedged to further replicas before any node fails, and a batch reaches all its shards at once. Each page of a read on replicas has its own count.
Clients retry 9003, and each retry starts a new count. So does a job that could not be rolled back, when a router resumes it.

**Expected failures** in `FatalRequestScenarioTest`: `slowReadIsNotHedgedToAThirdReplica` (5 nodes crash), `readOfTwoShardsIsNotSentToAThirdReplica` (5) and `writeThatTheClientRetriesIsNotSentToAThirdPrimary` (3).
The count for each page has no test.

**Why the rest stays open.** [`two-outstanding-reads.patch`](../alternatives/two-outstanding-reads.patch) limits a read to two outstanding replicas, and counts both failures. It passes the test of the hedged read. But when both replicas of the router's site were paused in the simulator, 32 of 400 reads failed and the slowest took 2.1 s, against none and 0.47 s. The rest is from reading.

| Gap | What a fix would break |
|---|---|
| A hedged read, or a batch of two shards, is outstanding on two nodes that fail together | A router sees the same in a site loss, which must count once |
| A client's retry | The router would have to refuse a statement's text for some time, also to other clients, after any two failures in turn |

A router cannot tell a node whose event loop a statement has blocked from one that lacks CPU. So a read [goes once more](R199-closed-connections-refuse-read.md) to one of its two nodes.
