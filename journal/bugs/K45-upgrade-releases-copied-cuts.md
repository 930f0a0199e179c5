# K45: An upgrade from a release before b02c3719 can release an unfinished export's cut

Verdict: open, with no possible fix. Test: `RetainedSnapshotTest.copyOfVersion2HasTheEpochOfItsSource` is expected to fail.

Found by the model that fixed [F65](F65-restart-drops-cut-after-forced-recovery.md). Judged by reading; no old release was run again. This file first named b02c3719 itself, but that release already stores the epoch.

Earlier releases stored no recovery epoch with a cut. An original holder's checkpoint shows one through its stored entry, but a copy has none. On a shard that ever had a forced recovery, such a copy can be from before the recovery or after it,
and positions and log indexes repeat across it. Keeping the copy could export discarded writes, so it is released, and the export fails with that reason if no original holder is left.

The missing value is on no disk, so the test cannot pass. It writes an old description by hand, and the same steps pass for an original holder. Only that one upgrade is affected, and its steps suspend exports.
