# B18: A site loss at 200,000 reads/s feeds on itself

Verdict: fixed. Test: `ReadOverloadScenarioTest.refusedReadsAreNotRepeatedDuringASiteLoss`, `excessOfWideReadsIsRefusedBeforeItReachesANode`

Found by a model, on 48 nodes on overcommitted virtual machines. In a site loss at 200,000 reads/s, four nodes served 25,000 reads/s and refused 79,000. No answer was wrong. [full-size-proof.md](../full-size-proof.md) has the runs.

**Cause.** During a recovery, `ReplicaCall` ignored the `RetryBudget`, and repeated a refused read up to 25 times in 4 s. Each refusal cost the node a part of a read. Reads of many shards also had [no limit](../overload-recovery.md).

**Fix.** A refused read is retried by the same rule at all times: on a node that has refused none in the last second, or within the budget.

**Cost.** A read that all usable replicas refuse in a failover gets 9002 at once, where it could succeed within 4 s.

**Not run again:** the 48 nodes, which need about 100 machines. They answered at most 214,000 reads/s of the 400,000 asked for, and this fix adds no capacity.
