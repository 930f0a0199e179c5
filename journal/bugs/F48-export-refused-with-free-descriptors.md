# F48: Exports fail for lack of descriptors while most are free

Verdict: fixed. Test: `CheckpointDescriptorsTest.idleCheckpointsHoldNoDescriptors`, `restartKeepsAllCheckpointsWhateverTheDescriptorLimit`

Found by a model tester of the fix of N44, which caused it. With a limit of 1,024 files and 32 shards, every export failed, while no node had more than 272 descriptors open.

**Cause.** The checkpoints' budget assumed that every engine uses its full allowance, which leaves little or nothing on a node with many replicas.

**Fix.** Beyond the budget, a new checkpoint counts the process's open descriptors, adds the tables that checkpoints may still open, and is allowed up to three quarters of the limit.
SQL snapshots still start a checkpoint only within a third of the budget. That check precedes the reservation, so concurrent ones can exceed the third, but not the three quarters.

That budget no longer exists, since an idle checkpoint holds no descriptor. So the refusal and the following cost are gone.

**Cost.** An export beyond the budget leaves a quarter of the limit for new tables and sockets, not their worst case. A restart deletes its checkpoints that exceed the budget, since
the descriptors that are free then belong to engines that open later.
