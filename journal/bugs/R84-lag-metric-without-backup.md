# R84: The backup lag is 1 s while nothing can be restored

Verdict: fixed. Test: `BackupFaultIT`

Found by a model tester of backups, on real processes. During a stream's first full backup, nodes reported about 1 s.

**Cause.** The stream reported its position from its first batch on.

**Fix.** It reports none until it has a complete backup, so the metric is absent and the guide's alert fires. With two archives, nodes still show the last one to report, which is what a disaster would lose.

**Cost.** The alert fires during each first full backup.
