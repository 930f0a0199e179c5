# R200: A repair chooses a stalled node that has no replicas, and never another

Verdict: fixed. Test: `MovePlannerTest.repairLeavesANewNodeThatTurnsOutSlowIfAnotherIsNot`

Found by a model tester of the fix of [R76](R76-stalled-learner-blocks-repair.md). After a site loss a shard stayed at three replicas, although a healthy node could have taken its repair.

**Cause.** A node measures its disk by its log writes, so one without replicas is never slow. It is also the least loaded. Once a repair had started there, nothing abandoned it.

**Fix.** A repair is abandoned if its target is busy, has no voter yet, and another node of that site is neither busy nor excluded by the placement rules.
Abandoning every repair on a busy node was rejected: a large copy can make each of two targets busy in turn, and would then never end.

**Cost.** A healthy new node that its first copies make slow can lose those repairs to fuller nodes. It gets its share later, from balancing. A repair whose target already has voters and stalls later still needs `remove-node`.
