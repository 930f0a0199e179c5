# X: A hidden PREPARE error gives a read-only transaction a second cut

Verdict: fixed. Test: `DriverRollbackTest.discardedPrepareErrorKeepsCutOfReadOnlyTransaction`

A model tester of clients predicted it by reading. The test confirmed it: after `setReadOnly(true)` and a refused PREPARE, the second read saw a write that the
first had not. Cause, fix and cost are those of [N3](N3-prepare-error-commits-half.md).
