# L2: Three replicas that are restored together lose acknowledged writes

Verdict: open. Test: `UndetectableFaultTest.threeRestoredDisksLoseNoWrite`

Found by a model, by reading. A write that only those three held has no copy, so no rule can keep it. Nor can the loss be detected: the five disks equal those of a shard that
stopped before the write.

**The part that is fixed.** After three reverts, an intact replica that found its committed entries missing from the new primary's log rebuilt itself, and so discarded the last copies.
It now rebuilds only if the primary's recovery epoch is above that of its committed entry, which means that an operator accepted the loss. Otherwise it stops and keeps its data
(`HistoryConflictTest`, mutant `conflict-always-rebuilds`). The file `CONFLICT` keeps it stopped.
`HistoryConflictIT.replicasThatContradictARevertedMajorityKeepItsLostWrite` recovers the write from it.

The check also holds [after a restart, before a snapshot and in a reused term](X-recovery-restart-or-snapshot-hides-conflict.md).

**What that cannot cover.** An entry whose commit a replica had not learned, or at a crash not yet stored with its next batch (within about 500 ms), looks like any uncommitted entry, which Raft must replace.
Before a snapshot, the list of terms shows nothing after 32 further elections, or if the reverted primary itself continued its term beyond the follower's commit index.

**Cost.** The shard has fewer replicas until an operator acts.

Known issue: If three replicas of a shard are restored from backups or reverted together, acknowledged writes since then can be lost with no error. Restore or revert at most two nodes at a time, and wait until they are verified.
