# F152: After a snapshot that failed with 9007, the next statement reports a rollback

Verdict: fixed. Test: `QueuedStatementsTest.snapshotThatFailsAfterItsCommitReportsNoRollback`

Found by a model tester of the fix of [F129](F129-writes-after-failed-snapshot.md), which caused it. `START TRANSACTION WITH CONSISTENT SNAPSHOT` committed the open transaction and was then refused.
An application that caught this 9007 got 1213 from its next read, so the retry loop applied one increment in each of its five attempts (3 of 3 runs).

**Cause.** The refusal that follows a failed `BEGIN` kept the original error, and not the fact that a commit had preceded it.

**Fix.** That refusal repeats 9007, as it repeats 9004 after an unknown outcome.

A second tester found two gaps in that first version. A repeated `START TRANSACTION` that failed again brought the 1213 back; it now gets 9007 again.
After `SET autocommit = 0` writes succeeded, and their `COMMIT` got 9007 although it committed nothing; they are now refused.
With autocommit off from the start there is no refusal, so a repeated start gets its own 9002. That error is true of the new transaction; the manual says not to repeat the committed one.

**Cost.** `COMMIT` does not end it; `ROLLBACK` or `BEGIN` does.
