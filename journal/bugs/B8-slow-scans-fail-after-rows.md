# B8: Slow scans fail after they have sent rows

Verdict: fixed. Test: `ScanRetentionScenarioTest.hundredCutsKeepTheirRowsWhileTheHistoryPassesThem`

A known bug, shown again by a model tester of backups: 63 to 70 of 100 slowly read scans beside writes failed with 9001.

**Cause.** Each scan retained its cut as an export does: a list of every key in the history, counted in full although the cuts share it, and then a checkpoint.
So the quota was small, and a scan beyond it ran until its history ended.

**Fix.** The cut of a scan is only a position. Eviction stops there, and takes a RocksDB snapshot, which lacks only the RESOLVEs above the cut. The quota is 1,024 cuts on a replica.

**Cost.** Such a cut does not survive a restart or a state transfer of its holder. RocksDB does not report what a snapshot retains, so the disk budget counts all bytes written since, which is
too many for hot keys.
