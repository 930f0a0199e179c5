# X-recovery: A reverted majority overwrites an intact replica after a restart, by a snapshot or in a reused term

Verdict: fixed. Test: `RevertedMajorityTest`

Found by a model, by reading the fix of L2, and reproduced in the simulator in all three ways.

| Case | Cause | Fix |
|---|---|---|
| Restart | Only the engine's last flush, up to a minute old, was known to be committed | The log stores the commit index with the next batch |
| Snapshot | The primary had purged the entries that would contradict the follower | Each log keeps the first entry of its last 32 terms, past a purge or a snapshot. The follower compares the primary's list with its commit before it rejects an append |
| Reused term | Entries were compared by term and index, so the follower joined two histories | An append names the position of its previous entry, and positions are compared too |

The mutants are `restart-forgets-commit` and `snapshot-skips-history-check`. Since the log now remembers the conflict, deleting the engine would no longer have ended it. A replica that starts
with a log and no engine therefore rebuilds if it finds a conflict before it is verified (`HistoryConflictIT.stoppedReplicaWhoseEngineIsDeletedFollowsThePrimary`).

**A test that failed.** The new records moved the log's segment boundaries, and `ReplicationTest.shortOutageCatchesUpByLog` got a snapshot. On the earlier code, 9 of 40 other seeds did too.
The primary kept the log only for 500 ms after a follower's last answer, and only from the last entry that it had sent. It now keeps it for 1.5 s, from the last entry that a silent follower has acknowledged: 0 of 40.
Either change alone left 8 or 10. Using the acknowledged entry for a follower that answers, too, failed `LogRetentionTest`.

**Cost.** Log format 3, protocol version 4, about 8 bytes per batch in the log, and 8 per append. L2 lists what remains.

A second model checked the tests. None failed without the comparison of positions, so it added `ConsensusTest.followerReportsAForkAtItsOwnTermAndIndexWithAnotherPosition` (mutant `follower-ignores-entry-position`).
That test found [another case](X-replication-running-follower-joins-histories.md).
