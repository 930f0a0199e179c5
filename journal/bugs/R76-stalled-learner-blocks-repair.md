# R76: A learner on a slow disk blocks the repair of its shard

Verdict: fixed. Test: `MovePlannerTest.moveWithoutCutsGivesWayToARepairAndToTheRemovalOfItsTarget`, `repairAvoidsABusyNode`

Found by a model tester of resizing. After a site loss, the shard with that learner stayed at three replicas, and `cluster repair` never exited.

**Cause.** A shard has one move at a time, and only a move that copied cuts gave way to a repair.

**Fix.** Every move that is neither joint nor itself a repair gives way. A repair prefers a node that is not slow or overloaded, and waits for no other move of its source. A move to a node that is being removed is abandoned, so `remove-node` also frees a repair whose own target stalls.

In the tester's case every shard is now repaired. The abandoned move then starts again, and `cluster repair` still waits for it, as for any move.

A timeout for learners was rejected: a copy's duration has no bound, and the copy itself can make its target slow.

**Cost.** An abandoned move copies its shard again later.
