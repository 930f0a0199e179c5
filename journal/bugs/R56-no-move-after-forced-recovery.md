# R56: After a forced recovery, no replica of the shard can be repaired or moved

Verdict: fixed. Test: `ForcedRecoveryIT.replicasMoveAfterAForcedRecoveryAndTheClusterRestarts`

Found by a model tester of resizing. `cluster repair` and `remove-node` printed "0 are moving" for ever.

**Cause.** `NodePlacement` left a configuration of version 0 out of the placement map, whatever its recovery epoch. The controller proposed moves for epoch 0, which the primary dropped without a message.

**Fix.** The map has every configuration with an epoch above 0, and a dropped proposal is logged. Such an entry alone starts no balancing.

**Cost.** It takes effect with cluster version 8, because the moves would end older processes ([R55](R55-move-after-forced-recovery-crashes.md)).
