# R11: After a key change, a forced recovery from an older image loses rows of any age (K1)

Verdict: partly fixed; the rest has no fix. Tests: `CatalogRepairTest`; expected to fail: `keepsTheRowsThatALostKeyChangeMovedToTheShard`

Found by reading, and shown on real processes by a model tester of consensus: 90 of 200 rows were left.

**Cause.** A key change stores every row under a new table id. The image has only the old id, which the catalog's repair discarded.

**Fix.** With cluster version 8, `LostCopy` first copies the image's rows that belong to the same shard under the new key, and the repair rebuilds the table's indexes. That is every row of the image if the shard key's values did not change, and otherwise about one in the shard count. The router's log names the table.

- It needs only the shard key's values, or those from which that is generated. The first version needed every key column, so it copied nothing for a key with a prefix or a newer column.
- A row keeps its bytes, and the repair adapts the other columns to it, as in [R111](R111-recovered-rows-violate-column-type.md). The first version stored rows that violate their columns, and the second dropped them.
- A table records its last 32 key changes apart from its other jobs. Before, four later jobs hid the former id.

**What no repair can recover.**

| Rows | Why |
|---|---|
| Those that the job moved to the shard from others. The reproduction still shows this | The completion discarded them on their source shard, and the image precedes their arrival. After the loss of all five replicas, no disk of the cluster has them |
| All, if the shard key is a column that the image lacks | The lost writes set that column, so nothing tells the rows that stayed from those that now exist on another shard |
| Those whose old value is not valid in the new key, or, after `DROP PRIMARY KEY`, in its column's type | A lost write had changed or deleted the row |

Only a second copy on another shard could keep the moved rows. An image can have any age, so the source would have to stay for ever, which doubles the table with each key change, and revives the rows that were deleted since.
That copy is what a backup is. The same holds for a row whose shard key was updated after the image: it returns in its old version, as a duplicate that the log names ([N7](N7-forced-recovery-splits-outcome.md)).

**Cost.** The repair waits for a scan of the table on that shard, one page for each round trip. DDL fails until then, and so does each statement on that shard whose table has changed since the image. `schema_jobs` lists more ended jobs.
