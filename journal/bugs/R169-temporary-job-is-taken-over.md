# R169: A waiting schema job of a temporary table fails with "Query was empty"

Verdict: fixed. Test: `StatementJobTest`

Found by a model tester of schemas, on real processes: a key change of a temporary table failed with 1065 while a node was paused for 22 s.

**Cause.** Such a job stores no statement, so that no other router resumes it. `isResumable` accepted the empty text, and the router that took the job over failed to parse it.

**Fix.** A job without text is not resumable.

**Cost.** As for any such job, another router cancels it after two minutes without progress.
