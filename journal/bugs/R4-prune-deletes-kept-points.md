# R4: `backup prune` deletes points inside `--keep-within`

Verdict: fixed. Test: `RandomArchiveTest`

Found by a model tester of backups, on real processes. After a nightly backup that ran while `--follow` was stopped, prune deleted the only backup that reached the start of the period.

**Cause.** Prune assumed that the newest backup before the period reaches it. A backup without a stream restores only its own cut. `list`, `prune` and `restore` each had their own idea of what a backup covers.

**Fix.** `ArchiveContents` computes one `RestorableRange` for each backup, for all commands. Prune keeps every range that has a time of the period, unless a newer kept one of the same stream has all those times. It also keeps the segments that an earlier, still running backup can need. Two siblings, from reading: a restore of the latest state ignored an earlier stream that had passed the newest backup, and a standby could ask for a pruned segment below its backup's cut.

**Cost.** Every command reads all manifests and heads. A killed backup can delay the deletion of segments by two days.
