# R86: Two clusters can write to one archive

Verdict: fixed. Tests: `ArchiveTest.secondClusterWithdrawsABackupOrStreamThatOverlappedTheFirst`, `archiveWithTwoClustersIsReportedAndNotPruned`

Found by a model tester of backups, on real processes. Two first backups overlapped, both exited with 0, and prune deleted the only backup of one cluster.

**Cause.** The check ran only before a backup, and saw only complete ones.

**Fix.** It runs again after the manifest or first head is written, so at least one cluster sees the other and deletes what it wrote. `verify` reports a mixed archive, prune refuses it, and a restore needs `--backup`. A file that claims the archive was rejected: a killed first backup would leave it behind.

**Cost.** Both backups can fail, and only at their end.
