# X-nodes: Waiting reads and commit outcomes are in no budget of the node

Verdict: fixed. Test: `CatchUpMemoryScenarioTest.readsThatWaitAreLimitedForTheWholeNode`

Found by a model's reading of the code, as siblings of N41; not shown on real processes. Each of 213 replicas could have 32,768 waiting reads of up to 4 KiB, and kept the outcome and
output of each single-shard commit for 20 s.

**Fix.** A waiting read is charged 4 KiB of an eighth of the heap. Outcomes get a sixteenth, beyond which the oldest expire early
(`ShardStateTest.oldestSingleShardOutcomesExpireBeyondTheirBudget`).

**Cost.** With the default heap, a node refuses reads beyond 65,536 waiting ones. Above about 50,000 commits a second on a node's replicas, a router that lost a reply has less than 20 s
to learn the outcome, and then reports 9004.
