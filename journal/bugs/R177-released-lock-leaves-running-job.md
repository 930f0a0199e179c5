# R177: A released named lock leaves its holder's schema job running

Verdict: fixed. Test: `ResumedJobFenceTest`

Found by a model tester of the fix of [K12](K12-named-lock-does-not-fence-ddl.md). A shard had no quorum for 45 s, so `ALTER TABLE` got 9004 and left its job to be resumed. The migrator disconnected, and the index appeared under the next holder.

**Cause.** Only the expiry of a lock looked at its job. A release deleted the key.

**Fix.** While the job runs, a release ends the lease and keeps the key, which then expires with the job.

**Cost.** The next holder waits for the job, and its takeover leaves one key.
