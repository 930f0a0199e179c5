# F159: After a restore of all nodes, a router's cache serves abandoned rows

Verdict: fixed. Test: `RestoredShardScenarioTest.changeListIsIncompleteIfItSpansARestore`

Found by a model tester of the fix of [F141](F141-cut-spans-restore.md). Routers kept running while all nodes were restored from a cold backup. 62 s later, 83 of 90 point reads still differed from a scan.
In 28 of 48 `READ ONLY` transactions, a repeated point read returned first the abandoned value and then the restored one.

**Cause.** A restored replica returned a complete list of changes for a position of the abandoned history. The router's change window then spanned the restore, so a result from either side was valid on the other.

**Fix.** A replica that started unverified returns an incomplete list for a position below its process's start, which restarts the window. On real processes, 0 of 90 point reads differed, and all 48 transactions got 9001.

**What that cannot cover.** The cases that F141 lists. Until its window's freshness proof expires, a router does not ask for changes.

**Cost.** After a reboot, a rebuild or `cluster down`, a router whose window ends before the replica's start loses its cached results of that shard.
