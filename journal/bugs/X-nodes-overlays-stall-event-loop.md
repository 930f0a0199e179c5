# X-nodes: Slow scans that start after a large cross-shard commit stall nodes

Verdict: fixed. Test: `VersionStoreTest.evictedCutMergesLargeAndSmallResolvesWithoutSortingThem`

Found by a model's reading of the fix of F46, and shown on real processes. 48 slow scans began just after an UPDATE of 300,000 rows. Seven seconds later other writes took 2.7 s and 4 s in two runs, and in one a primary stepped down.
When the scans began 3 s later, the slowest took 0.36 s.

**Cause.** Each cut lay between the commit and its RESOLVE, and sorted all its rows into a `TreeMap`. All cuts did so in one task.

**Fix.** An entry's writes are in key order, so a large one is merged without comparing them. The slowest write then took 0.33 s. The test compares the CPU time with that of sorting.
