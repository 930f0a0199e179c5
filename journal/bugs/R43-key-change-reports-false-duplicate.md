# R43: A key change that a second router resumes fails with a false duplicate

Verdict: fixed. Test: `LockingScenarioTest.errorOfALaterBatchIsNotReportedAfterALockWasLost`

Found by a model tester of reports, after a restore and with a paused router. The job failed with 1062 for a key that one row had.

**Cause.** The copy's first batch locked the source row, and lost that lock. Another router copied the row, and the second batch found that copy. It moved the cut to do so, but `Batch` reported an error without confirming the other shards at the new cut.

**Fix.** An SQL error of any batch but a statement's first is reported only once the other shards have confirmed their reads and locks at its cut. A lost lock then gives 1213, which the job retries.
If another shard of the batch has failed with a timeout or a refusal, the batch fails at once, since repeating it would wait again.

**Cost.** Such an error can take one more round trip.
