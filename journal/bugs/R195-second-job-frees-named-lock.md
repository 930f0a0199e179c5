# R195: A holder's second schema job frees a named lock while its first still runs

Verdict: fixed. Test: `ResumedJobFenceTest.laterJobDoesNotReplaceTheRunningOne`

Found independently by a model tester of clients and one of the core, in the fix of [R177](R177-released-lock-leaves-running-job.md). With one node down, a key change got 9004 and kept running.
The migrator added an index to another table and released its lock. The key then changed under the next holder.

**Cause.** A lock stored one job, and each new job replaced it. The fix of K12 had assumed that a connection runs one job at a time, but a job outlives its statement.

**Fix.** A lock stores all of its holder's jobs that have not ended. The stored form repeats the fields that version 8 already appends.

**Cost.** A few bytes for each running job.
