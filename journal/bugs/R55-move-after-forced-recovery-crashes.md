# R55: A move after a forced recovery ends every router

Verdict: fixed. Test: `ForcedRecoveryIT.replicasMoveAfterAForcedRecoveryAndTheClusterRestarts`

Found by a model tester of resizing. All routers and the controller's node exited with `ArithmeticException: integer overflow`, and again at every start.

**Cause.** An added replica's serial number is `recoveryEpoch * 1,000,000 + version`, and an epoch is at least 4,096. Reports carried the derived replica number as an `int`.

**Fix.** The number is a `long`. Its variable-length encoding is the same for all earlier values, and stored ids are unchanged, so a cluster that could not start comes up with this release before any finalization.

**Cost.** Release 7db1afcd still exits at such an id, so a recovered shard starts no move until `cluster finalize-upgrade`.
