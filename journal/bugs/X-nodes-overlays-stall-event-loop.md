# X-nodes: Slow scans that start after a large cross-shard commit stall nodes

Verdict: fixed. Test: `VersionStoreTest.evictedCutDoesNotSortALargeResolve`, `evictedCutMergesLargeAndSmallResolves`

Found by a model's reading of the fix of F46, and shown on real processes. 48 slow scans began just after an UPDATE of 300,000 rows. Seven seconds later other writes took 2.7 s and 4 s in two runs, and in one a primary stepped down.
When the scans began 3 s later, the slowest took 0.36 s.

**Cause.** Each cut lay between the commit and its RESOLVE, and sorted all its rows into a `TreeMap`. All cuts did so in one task.

**Fix.** An entry's writes are in key order, so a large one is merged without comparing them. The slowest write then took 0.33 s.

A second model checked the test, which compared CPU times, and replaced that with a count. The entry's keys are swapped in pairs, and all 50,000 pairs must stay so. With the `TreeMap` the test fails.

**Cost.** Each large entry copies the references of the overlay so far, so a cut with many large entries copies them many times. An entry's writes must be in key order, which the merge does not check.
