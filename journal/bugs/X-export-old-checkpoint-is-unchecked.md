# X-export: A checkpoint of an earlier release resumes with a damaged MANIFEST

Verdict: fixed. Test: `RetainedSnapshotTest.checkpointOfVersion2IsRestoredOnlyWithItsWholeManifest`

Found by a model, by reading the fix of N21, whose marker key those checkpoints lack. The test showed the older rows.

A lost record of the MANIFEST leaves its table file in the directory, until RocksDB deletes it at the open. The files are now counted before the open, and a checkpoint of version 1 or 2 that has more
than the MANIFEST lists is deleted.

**Cost.** An earlier release's received copy that was killed during a compaction is deleted too, and the export continues on another holder. If an earlier release has itself restarted on the damaged
checkpoint, the evidence is gone: `CHANGELOG.md` says to repeat such an export.
