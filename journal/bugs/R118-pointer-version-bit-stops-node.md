# R118: One flipped bit in a replica's ACTIVE file keeps its whole node from starting

Verdict: fixed. Test: `RocksEngineTest.formatVersionThatNeverExistedIsCorruption`, `EngineOpenErrorIT`

Found by a model tester of the core. With `cellgate-engine 0` in one file, a node with four replicas exited at each start.

**Cause.** The file has no checksum, and any other version digit was an error that ended the process.

**Fix.** Version 0 never existed, so it is corruption, and the replica is rebuilt. A higher version can be a later release's intact data. That replica stays stopped with its data and a reason in the status, and the others run.

**Cost.** A flip to a higher digit needs an operator, who moves that engine away.
