# R201: The quarantined log blocks a rebuild on a full disk

Verdict: fixed. Test: `QuarantineReclaimerTest.logIsDeletedOnlyOnceAllReplicasAreReplaceable`

Found by a model tester of the fix of [R79](R79-damaged-directory-blocks-rebuild.md), with R79's own script on a disk that was 94% full. The quarantined engine was deleted, but a log of 421 MiB stayed, and the copy waited for space without end.

**Cause.** R79's fix assumed that a log is small beside its tables. It is as large when it was not yet purged.

**Fix.** The log is deleted too, once every running replica of the node meets R79's condition and no quarantined engine is left beside it.

**Cost.** On such a disk, the corrupted log can be gone before an operator has inspected it. One shard without a quorum keeps the whole log.
