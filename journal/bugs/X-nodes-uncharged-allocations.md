# X-nodes: Some allocations of a node are charged late or never

Verdict: fixed. Test: `AllocationScenarioTest`, `ProbeMemoryTest`

Found by a model's reading, and shown in the simulator and in unit tests. [node-allocations.md](../node-allocations.md) computes the worst cases. None ended a real node: with heaps of 256 MiB on a busy machine,
100 concurrent transactions of 6 MB each were rolled back with 9002 or succeeded, before and after the fix.

| Allocation | Cause | Shown by | Fix |
|---|---|---|---|
| Open transactions | They were measured only every 80 to 150 ms | A burst held 5 times the limit | They are also measured before a program runs, once they have grown by a quarter of the limit. The victims and errors are chosen as before |
| Writes of `ExecuteAndPrepare` | Its transaction is not among the open ones | 10 times the budget of requests | They are charged to that budget between pages. Without room, the router falls back to an ordinary transaction |
| Cross-shard outcomes | They stay until each participant's report arrives | Growth without end, while a router reached two shards that could not reach each other | Writes wait beyond a budget |
| Probe steps and visits | Steps had a limit for each primary, and visits had none | 8,192 queued steps on each primary | Limits for the node |

The first idea for outcomes was to refuse PREPAREs. But a refused commit is fenced, and a fence is an outcome, so clients that retry would keep the budget full.

## Cost

A node sustains about 56,000 applied cross-shard commits a second with the default heap, by calculation. While outcomes fill their budget, single-shard writes wait too. A burst of large transactions can be rolled back where it
would have committed before the next maintenance run. While visits fill their budget, a deadlock can end with 1205 instead of 1213.
