# N3: A refused PREPARE commits half a transaction

Verdict: fixed. Test: `DriverRollbackTest.discardedPrepareErrorKeepsWrites`

Found by a model tester of clients. With `useServerPrepStmts=true` and a cut-off or paused router, a transfer stored its credit without its debit, and the
application saw no exception.

## Cause

PREPARE reads the catalog, which can fail with 9001 to 9003. Every error of SQLSTATE class 40 ended the open transaction. Connector/J catches any error of
PREPARE and falls back to a client-side statement (`emulateUnsupportedPstmts`), which then opened a new transaction.

## Fix

A protocol command, `USE` and `SHOW` keep the transaction, and their refusal has SQLSTATE HY000. Drivers, shells and Hibernate issue these on their own, and
none of them changes the transaction. `SHOW CUT` used to roll writes back too.

`BEGIN` could be refused with 9002, after which pipelined statements ran under autocommit. The router's limit now applies at the first statement.

## Cost

A framework that retries only on SQLSTATE 40001 does not retry these refusals. The manual's loops test the code.
