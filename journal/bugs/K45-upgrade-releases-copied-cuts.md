# K45: The upgrade from b02c3719 can release an unfinished export's cut

Verdict: open, with no possible fix. Test: none

Found by the model that fixed [F65](F65-restart-drops-cut-after-forced-recovery.md). Judged by reading; b02c3719 was not run again.

That release stored no recovery epoch with a cut. An original holder's checkpoint shows one through its stored entry, but a copy has none. On a shard that ever had a forced recovery, such a copy can be from before the recovery or after it,
and positions and log indexes repeat across it. Keeping the copy could export discarded writes, so it is released, and the export fails with that reason if no original holder is left.

The missing value is on no disk, so no test could pass. Only that one upgrade is affected, and its steps suspend exports.
