# F8: Waits for the catalog or for ids ignore timeouts and KILL QUERY

Verdict: fixed. Test: `CatalogWaitTest.timeoutEndsWaitAndKeepsTransaction`

Found by a model tester of clients, on a cut-off router. With a limit of 0.3 s, an `INSERT` that needed ids took 12 s, and `SHOW TABLES` 4.3 s.

## Cause

An interruption cancelled only the statement's own session. These reads have sessions of their own.

## Fix

The statement fails at once, and the late result is ignored. Neither wait writes a row of the transaction, which continues. `SHOW CREATE TABLE` and the other
queries for `AUTO_INCREMENT` values now start their timer before their reads.

## Cost

An abandoned request for ids can leave a gap. `PREPARE`, `USE` and `SHOW CUT` are not queries, and [were fixed later](X-session-kill-query-ignored-by-commands.md).
