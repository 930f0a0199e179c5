# F46: Slow scans beside a bulk commit stall nodes for seconds

Verdict: fixed. Test: `VersionStoreTest.evictedCutHasLateResolvesAndCostsNoVisitOfOtherKeys`

Found by a model tester of the fix of B8, which caused it. With 500 slow scans and 300,000 updated rows, four nodes stalled for 5 to 9 s, and three primaries changed.

When eviction reached a scan's cut, the replica visited every key in its history to build an overlay that is nearly always empty. Only a later RESOLVE can belong to it, and all versions of an
entry have one commit position, so it now checks one version of each entry.

A second model checked the test, which compared CPU times, and replaced that with counts of the versions and keys that are visited. It fails with the old method.
