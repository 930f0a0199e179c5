# R96: A replaced replica that is kept for a dump serves it no more after a restart

Verdict: fixed. Test: `CutsDuringMovesIT.replacedHoldersOfALongSnapshotServeItAfterARestart`

Found by a model tester of resizing. After the holders of a long snapshot were moved and restarted, every read got 9006.

**Cause.** A replica served retained snapshots only once it had caught up since its start, and no primary sends to a retired replica.

**Fix.** A retired replica serves them, as it already copied them. Catching up only showed that no forced recovery had discarded the snapshot, which the reader checks by its recovery epoch.

**Cost.** None.
