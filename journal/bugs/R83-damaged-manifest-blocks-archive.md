# R83: One corrupted manifest blocks older backups and new ones

Verdict: fixed. Test: `RandomArchiveTest`

Found by a model tester of backups, on real processes. `list` offered an older backup, but its restore and every new backup failed with the newer manifest's error.

**Cause.** All commands iterated the manifests, and stopped at the first unreadable one.

**Fix.** `ArchiveContents` records damaged manifests and heads. A restore to a token or time, and a new backup, ignore them. `--follow` starts a new stream if the head is damaged. A restore of the latest state refuses if the file can hide a later state, and `--backup ID` then chooses the start. Prune refuses. A failure of the store is never taken for damage.

**Cost.** Prune stays refused until the operator repairs or deletes the damaged backup.
