# R79: After a corrupted log, a node whose disk is over half full never rebuilds

Verdict: fixed. Test: `QuarantineReclaimerTest`

Found by a model tester of replication, on a disk that was 63% full. The node moved its whole state to `damaged`, and its copies waited for disk space without end.

**Cause.** Only a later corruption deleted `damaged`.

**Fix.** Every 10 s, a node whose disk is full, or one of whose copies waits for space, deletes quarantined engines. It deletes only that of a replica which a primary has verified or offered a copy,
and whose shard has three other replicas running with data. That covers the quarantine of a single replica too. For the log, see [R201](R201-quarantined-log-blocks-rebuild.md).

A model tester found by reading that an offered copy no longer shows a primary, since a candidate offers one too ([R10](R10-emptied-replica-copies-nothing.md)). The replica must now know a primary
(`copyThatLacksSpaceDeletesAnEngineOnlyIfItsShardHasAPrimary`).

The test covers the decision and the deletion. The whole rebuild needs a small file system, so only the tester's script covers it.

**Cost.** On such a disk, the corrupted tables can be gone before an operator has inspected them.
