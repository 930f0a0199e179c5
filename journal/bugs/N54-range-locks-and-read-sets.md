# N54: Range locks and read sets are in no budget

Verdict: fixed. Test: `GapLockTest.rangeLocksTakeMemoryInProportionToTheirCount`, `ReadSetScenarioTest`

Found by a model tester of resource limits. Each case filled a primary's heap of 2 GiB, with about 1,000 open transactions.

| Cause | Fix |
|---|---|
| The index of range locks cut the key space at every bound, and copied all holders into each segment: holders times segments | An interval tree. Only an owner's own locks cut its segments, so memory and the work of a release follow its count of locks, which the budget charges |
| Read sets, and the 1.3 KB of each transaction, were not counted | Both count, the latter beyond a primary's first 512. Beyond the budget the largest read sets first become one range over all keys; only then are transactions rolled back with 9002 |

Charging each segment by its holders would have bounded the memory, by rolling back transactions that conflict with nobody.

## Cost

A transaction whose read set was collapsed gets 1213 if it must move its snapshot after any write to that shard. The budget is checked periodically, as before.
