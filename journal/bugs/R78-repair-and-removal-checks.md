# R78: `cluster repair` exits with 0 without repairing, and `remove-node` leaves a site with one node

Verdict: fixed. Test: `SiteLossMaintenanceIT`

Found by a model tester of resizing. With the only possible target drained, `repair` printed "Done" for a shard with three running replicas. After a repair, one of the lost site's two nodes could be removed.

**Cause.** Both commands inferred their result from the planned moves, which omit a move without a target.

**Fix.** `repair` exits with 1 if no move is left and a shard has at most three running voters, and names the obstacles. A removal must leave its site enough nodes for each shard's initial replicas there.

`cluster moves` still ends while an added node is down, as it would otherwise wait for every dead node.

**Cost.** None.
