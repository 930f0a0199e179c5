# F158: A slow scan fails with 9001 after one replica starts unverified

Verdict: fixed. Test: `RetentionFailoverScenarioTest.scanRetainsItsCutOnAnotherReplica`

Found by a model tester of the fix of F141 (765c033d), which caused it. One node returned from `cluster down` just after the cuts of scans whose clients paused for 20 s. 15 of 48 scans failed with 9001 after their first rows. No row was wrong.

**Cause.** A replica that starts unverified answers `RetainSnapshot` for an earlier cut with `TooOld`. The router neither asked another replica nor retried, so the scan had no retained snapshot when the history ended.
The retention for a statement that can read any shard, and the second holder of a long snapshot, used the same path.

**Fix.** A retention at a fixed cut fails over on `TooOld`, as a read does. Only the first holder of a long snapshot still returns the first `TooOld`, which raises the cut.
The retention of a scan or of a second holder is also retried after `TooOld`, since the replicas that have the cut may be unusable for a moment. On real processes, 0 of 48 scans failed.

**Cost.** If no replica has the cut, the router asks each eligible one every 500 ms, until the snapshot is released or the cut is 17 s old.
