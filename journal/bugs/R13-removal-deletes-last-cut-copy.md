# R13 (K3): `cluster repair` ends the removal of the node with the last copy of a named cut

Verdict: partly fixed. Test: `DeletionRulesTest.cutIsUnheldWhileNoRunningNodeHasOneOfItsShards`; `CutsDuringMovesIT.repairDoesNotEndTheRemovalOfTheOnlyNodeWithAnyPartOfACut` is expected to fail

Found by a model, by reading, and shown on real processes by a model tester of consensus. One holder was down and being removed, and the other two lost their copies. After `cluster repair` the node could not start again, and the cut was gone.

**Cause.** The controller could not tell a silent node with the last copy from one with none.

**Fix.** A cut has a part on every shard. While the running nodes hold some of its parts but not all, no removal of a silent node ends, and `cluster moves` names the cut. Starting the node, `cuts release` or the end of the lease lets it continue.

**Open.** If the running nodes hold no part at all, as with one shard, nothing shows that the cut exists. That needs a durable record of named cuts. The placement map could hold it, but its entries never expire and its digest gates account changes; that was not built.

**Cost.** A cut that has lost a shard for another reason also delays such a removal, until it is released.

Known issue: If a node that is down has the only remaining parts of a named cut, the end of its removal loses that cut. Start the node before you run `cluster repair`.
