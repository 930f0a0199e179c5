# R107: `backup --follow` that reaches no node exits with 0 at SIGTERM

Verdict: fixed. Test: `BackupFaultIT.neverReplacesTheLatestStateByAnIncompleteOrEmptyOne`

Found by a model tester of the operator's tools, on real processes. A restore had 0 of 100 acknowledged rows.

**Cause.** A restarted command's clock starts at the cluster's creation, and only answers raise it. The stop position was taken from it even if no node had answered, so it was below the cursor.

**Fix.** Every shard's primary must answer first; see [R3](R3-follow-misses-restored-disks.md).

**Cost.** SIGTERM waits for `--timeout` while a shard has no primary, and the exit status is then 1.
