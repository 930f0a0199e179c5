# R11: After a key change, a forced recovery from an older image loses rows of any age (K1)

Verdict: partly fixed. Tests: `CatalogRepairTest.keepsTheRowsThatALostKeyChangeLeftOnTheirShard`; expected to fail: `keepsTheRowsThatALostKeyChangeMovedToTheShard`, `keepsTheRowsOfALostKeyChangeWithAPrefix`, `keepsTheRowsOfALostKeyChangeAfterFourLaterJobs`

Found by reading, and shown on real processes by a model tester of consensus: 90 of 200 rows were left.

**Cause.** A key change stores every row under a new table id. The image has only the old id, which the catalog's repair discarded.

**Fix.** With cluster version 8, `LostCopy` first copies the image's rows that belong to the same shard under the new key, and the repair rebuilds the table's indexes. That is every row of the image if the shard key's values did not change, and otherwise about one in the shard count. The router's log names the table.

**Still lost.** The rows that the job moved to that shard exist nowhere: their source shards discarded them when it completed. Keeping the source for some time only moves that limit, since an image can have any age. Restore them from a backup.
A row that does not fit the newest definition is not copied; the first version stored such rows, which a model tester of archives found. A row whose shard key was updated after the image can return in its old version, as a duplicate that the log names.
Nothing is copied if the new key has a prefix or another column that the image lacks, because each row could be the duplicate of one on another shard; or if four later jobs have replaced the key change in the table's list of jobs.

**Cost.** The repair waits for a scan of the table on that shard, one page for each round trip. DDL fails until then, and so does each statement on that shard whose table has changed since the image.
