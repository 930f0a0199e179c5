# R29: An export of a table that a dump is loading succeeds

Verdict: fixed. Test: `IncrementalExportIT.tableThatADumpIsLoadingIsRefused`

Found by a model tester of exports. The export had 2,071 of 3,000 rows, while SQL at the same cut got 1027.

**Cause.** Only routers checked table locks.

**Fix.** `TablePlan.createAll` refuses a table that is locked in the cut's catalog. An expired lock counts, as it does for SQL, because its owner can still renew it. The export does not wait: a load can take hours.

**Cost.** None.
