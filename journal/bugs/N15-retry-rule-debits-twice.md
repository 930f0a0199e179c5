# N15: The manual's retry rule debits twice after a lock wait timeout

Verdict: fixed. Test: `RetryLoopIT.everyDriverAppliesTransferOnce`

Found by a model tester of clients, with no fault.

## Cause

The manual said that SQLSTATE 40001 means a rollback. Connector/J replaces the HY000 of error 1205 by 40001, as it does against MySQL, while the transaction is
still open. The retry repeated its first half.

## Fix

The server is right, and a rollback on 1205 would split the transaction of a client that repeats only the statement. The rule is now to roll back after any
error, and to retry by error code. The manual prints the loop in Java, JavaScript and Python. The test extracts these, and runs them with seven driver
configurations through a partition and a lock wait timeout. With the faults in the other order it passed under the old rule too, since the partition
rolled back what the timeout had left.

## Cost

One more round trip for each retry. Applications that followed the old rule must add the call.
