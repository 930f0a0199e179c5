# R9: The controller deletes a replaced replica that has the only copy of acknowledged writes

Verdict: fixed. Test: `HistoryConflictIT.replacedReplicaWithCommitsThatItsShardLacksIsKept`

Found by a model tester of resizing. Five nodes were reverted, the sixth was replaced while it was down, and on its return it deleted 40 acknowledged updates with no `CONFLICT`.

**Cause.** A replica compares histories only when a primary sends to it, and no primary sends to a retired replica.

**Fix.** A node reports the last commit and the term starts of each retired replica. Before a deletion, the controller has the shard's primary compare them with its log (`CompareHistories`), by term starts and by checksum. A replica whose commit the primary lacks stops with `CONFLICT`, unless a forced recovery discarded that commit.

A retired replica gets the check that a member gets, and has its limits ([K4](K4-diverged-history-is-overwritten.md)).

**A stopped replica** reported no history, and the controller took that for the absence of a conflict; a model tester found this by reading. Its node now reads the last commit from the log,
and a replica with no readable history is not deleted (`HistoryConflictIT.replacedReplicaThatCannotStartIsComparedBeforeItsDeletion`).

**Cost.** One more request in a round that deletes replicas. It needs cluster version 8; until then deletions are unchecked.
