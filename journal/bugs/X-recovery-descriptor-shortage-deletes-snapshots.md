# X-recovery: A shortage of descriptors at start deletes retained snapshots

Verdict: fixed. Test: `EngineErrorsTest.inaccessibleCheckpointIsKept`

A lead of a model tester. Reproduced by opening an engine with one checkpoint and 11 to 18 free descriptors: it opened, and the checkpoint was gone.

**Cause.** Any I/O error was taken for an incomplete checkpoint.

**Fix.** Only corruption, as `EngineErrors` defines it, deletes one. With 0 to 60 free descriptors the checkpoint now always survives.

**Cost.** The node exits instead of starting without the snapshot.
