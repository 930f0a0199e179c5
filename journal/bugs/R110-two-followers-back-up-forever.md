# R110: Two `backup --follow` that start together take full backups without end

Verdict: fixed. Test: `BackupFaultIT.neverReplacesTheLatestStateByAnIncompleteOrEmptyOne`

Found by a model tester of the operator's tools, on real processes. After 30 s, the archive had 26 backups.

**Cause.** Each created a stream, and checked only its own head for another writer. Backups belong to the newest stream, so the other command never got one.

**Fix.** A command exits if its stream is not the newest. It checks before each full backup and every 10 s.

**Cost.** A listing and three reads every 10 s.
