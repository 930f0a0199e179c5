# X-recovery: A shortage of descriptors at start deletes retained snapshots

Verdict: fixed. Test: `EngineErrorsTest.inaccessibleCheckpointIsKept`

A lead of a model tester. Reproduced by opening an engine with one checkpoint and 11 to 18 free descriptors: it opened, and the checkpoint was gone.

**Cause.** Any I/O error was taken for an incomplete checkpoint.

**Fix.** An error deletes one only if it is corruption, as `EngineErrors` defines it. With 0 to 60 free descriptors that one checkpoint survived.

A start still deletes the checkpoints beyond their share of the descriptor limit (N44), which cannot give a wrong export: an export reads its cut only by id, and never retains it again.
On real processes, a restart with a limit of 128 deleted 11 of the 18 checkpoints of six stopped exports. Five resumed with the rows of their own cuts, and one failed without a manifest.

**Cost.** The node exits instead of starting without the snapshot.
