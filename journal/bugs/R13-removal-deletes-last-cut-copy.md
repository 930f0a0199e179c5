# R13 (K3): `cluster repair` ends the removal of the node with the last copy of a named cut

Verdict: fixed. Test: `DeletionRulesTest`, `CutsDuringMovesIT.repairDoesNotEndTheRemovalOfTheOnlyNodeWithAnyPartOfACut`

Found by a model, by reading, and shown on real processes by a model tester of consensus. One holder was down and being removed, and the other two lost their copies. After `cluster repair` the node could not start again, and the cut was gone.

**Cause.** The controller could not tell a silent node with the last copy from one with none.

**Fix.** A cut has a part on every shard. While the running nodes hold some of its parts but not all, no removal of a silent node ends, and `cluster moves` names the cut. Starting the node, `cuts release` or the end of the lease lets it continue.

If the running nodes held no part at all, as with one shard, nothing showed that the cut existed. Each shard now records its named cuts and their holders in its log (`CutRecords`).
A holder offers a new cut to the primary, which then lists the replicas' cuts every 5 s. A recorded cut with a silent holder counts like one that lacks a part.

The record follows the creation by about a second, and a holder's loss by up to 5 s. An export's cut is not recorded, since its lease has no fixed end; the export fails, and can be repeated.

**Cost.** A cut that has lost a shard for another reason also delays such a removal, until it is released. If no running node has any part, `cuts release` cannot find the cut, and the removal waits for the lease's end or `replace-node`.
The record is a log command of cluster version 8.
