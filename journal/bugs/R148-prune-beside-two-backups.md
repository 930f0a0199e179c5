# R148: A prune beside two overlapping backups deletes segments that the later one needs

Verdict: fixed. Tests: `ArchiveTest.pruningKeepsTheSegmentsOfARunningBackupWithALaterId`, `pruningDeletesNothingIfAKeptBackupLacksASegment`

Found by reading the fix of [R4](R4-prune-deletes-kept-points.md), and shown on real processes by a model tester of the operator's tools. A second prune then deleted the last backup that the stream continued.

**Cause.** Prune spared segments only for running backups with an earlier id than a kept one. Ids do not order the backups' reads of the stream's head.

**Fix.** A backup writes its first segment's number into its `incomplete` file. Prune keeps the segments from there on, and all of them while that file is empty. It also refuses if a kept backup lacks a segment, or if a file of the latest one is corrupted; before, it then deleted the last intact backup (`pruningKeepsTheLastIntactBackup`).

**Cost.** One more write for each backup, and one listing for each kept one. A prune that deletes a backup reads all of the latest one. A killed backup delays the deletion of later segments by two days.
