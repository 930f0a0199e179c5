# X-recovery: Deleted table files fail checkpoints, but start no rebuild

Verdict: fixed. Test: `EngineErrorsTest.checkpointRewritesOpenTablesThatWereDeleted`, `checkpointOfADeletedTableThatIsNotOpenIsCorruption`

A model tester's lead, seen once. Tried on b66c7a11 with two shards: all table files of site c's running nodes were deleted.
Reads went on, since the files were still open, but checkpoints failed until a restart rebuilt the replicas. So they held no export's cut, and were the source of no copy.

**Cause.** A checkpoint is made of hard links, which need the files' names.

**Fix.** Before a checkpoint, the engine compacts the key range of each table whose file is missing. That reads the open descriptor and writes a new file, so the replica also opens whole at its next start.
A deleted table that is not open is corruption, as it is for a read.

**Not chosen.** A rebuild at the failed checkpoint. If the files are deleted on all replicas, the open ones are the last readable data, and the dump that should save it would discard it.

**Cost.** One `stat` for each table in each checkpoint. The first checkpoint after such a deletion waits for the compaction, which can outlast its cut's timeout. The fix ran only in the engine's test.
