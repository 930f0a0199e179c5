# X-nodes: PREPAREs in doubt fill the budget of healthy shards

Verdict: open. Test: `OverduePrepareScenarioTest.twoLargePreparesInDoubtLeaveTheBudgetToHealthyShards`

Known issue: if a shard loses its quorum while cross-shard transactions of over 1/32 of a node's heap in total (64 MiB by default) commit with it, that node has less room for other cross-shard commits, and from twice that it refuses large ones with 9002 until the shard returns. Restore the quorum, or split the transactions.

Found by a model's reading of the fix of N42, and shown in the simulator; not run on real processes. The healthy participant keeps its PREPARE for as long as the outage lasts, so one large transaction made its node refuse all other large ones.

## Partial fix

PREPAREs that are older than 5 s count only beyond one limit, so the largest single transaction no longer affects others (`oneLargePrepareInDoubtLeavesTheBudgetToHealthyShards`). The cost is that a node's primaries can hold three limits, where they held two.

## Left to try

The locks of a PREPARE in doubt must stay, so any budget can be filled. A router could roll back, instead of sending PREPAREs, when it knows that a participant has lost its primary. Only commits that were already under way would then stay in doubt, and they fit one limit.
