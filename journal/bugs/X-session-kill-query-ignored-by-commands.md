# X: PREPARE, USE and SHOW CUT ignore KILL QUERY

Verdict: fixed. Test: `CatalogWaitKillTest`

Left over from [F8](F8-catalog-waits-ignore-timeouts.md). While their read of the catalog or of a cut was delayed, these commands did not end.

**Cause.** Only `QueryRunner` could abandon such a read, and these commands wait outside it. So does the check of accounts at a token.

**Fix.** They fail with 1317 at once, and the late result is ignored. The reads have their own sessions, so an open transaction continues.

**Cost.** None known. `max_statement_time` still does not apply to these waits, which have their own timeouts.
