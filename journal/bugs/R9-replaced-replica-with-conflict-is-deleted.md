# R9: The controller deletes a replaced replica that has the only copy of acknowledged writes

Verdict: fixed. Test: `HistoryConflictIT.replacedReplicaWithCommitsThatItsShardLacksIsKept`

Found by a model tester of resizing. Five nodes were reverted, the sixth was replaced while it was down, and on its return it deleted 40 acknowledged updates with no `CONFLICT`.

**Cause.** A replica compares histories only when a primary sends to it, and no primary sends to a retired replica.

**Fix.** A node reports the last commit and the term starts of each retired replica. Before a deletion, the controller has the shard's primary compare them with its log (`CompareHistories`), by term starts and by checksum. A replica whose commit the primary lacks stops with `CONFLICT`, unless a forced recovery discarded that commit.

A retired replica now gets the check that a member gets, and has its limit (K4): a fork within one term goes unnoticed once the primary has purged that index. Keeping every replica that cannot be compared was rejected, since most repairs would then leave their data behind for good.

**Cost.** One more request in a round that deletes replicas. It needs cluster version 8; until then deletions are unchecked.
