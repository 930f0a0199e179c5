# L2: Three replicas that are restored together lose acknowledged writes

Verdict: open. Test: `UndetectableFaultTest.threeRestoredDisksLoseNoWrite`

Found by a model, by reading. A write that only those three held has no copy, so no rule can keep it. Nor can the loss be detected: the five disks equal those of a shard that
stopped before the write.

**The part that is fixed.** After three reverts, an intact replica that found its committed entries missing from the new primary's log rebuilt itself, and so discarded the last copies.
It now rebuilds only if the primary's recovery epoch is above that of its committed entry, which means that an operator accepted the loss. Otherwise it stops and keeps its data
(`HistoryConflictTest`, mutant `conflict-always-rebuilds`). The file `CONFLICT` keeps it stopped, because a restart forgets which entries were committed.
`HistoryConflictIT.replicasThatContradictARevertedMajorityKeepItsLostWrite` recovers the write from it.

**What that cannot cover.** A replica that restarted before the conflict knows only its flushed entries to be committed, and a primary whose log starts after the replica's
committed index sends its whole state. Both look like an ordinary catch-up.

**Cost.** The shard has fewer replicas until an operator acts.

Known issue: If three replicas of a shard are restored from backups or reverted together, acknowledged writes since then can be lost with no error. Restore or revert at most two nodes at a time, and wait until they are verified.
