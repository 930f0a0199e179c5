# F49: Slow scans after a large cross-shard commit fill the quota

Verdict: fixed. Test: `ScanOverlayScenarioTest.cutsThatShareALargeCommitLeaveRoomForLaterScans`

Found by a model tester of the fix of B8. 60 slow scans started just after a commit of 30 MB per shard, and later scans got 9001 after they had sent rows.

**Cause.** A cut between a commit and its RESOLVE keeps that transaction's writes in its overlay. The cuts share those writes, but each was charged for all of them.

**Fix.** A RESOLVE of 64 KiB or more is charged once per replica, and each cut is charged 8 bytes for each of its references. Smaller ones are still charged to each cut, which keeps the sum cheap.
