# N48: One missing table file makes a node exit at every start

Verdict: fixed. Test: `EngineErrorsTest.missingTableThatRocksDbDoesNotPreloadFailsOpen`

Found by a model tester of the code's assumptions about its libraries. The node started, and exited when a compaction needed the file.

**Cause.** RocksDB checks only the 16 tables that it preloads, and a compaction reports a missing one as a plain I/O error.

**Fix.** Opening an engine or a retained snapshot checks every live table, and ENOENT from a read or a background job is corruption of that replica.

**Cost.** One system call per table at start.
