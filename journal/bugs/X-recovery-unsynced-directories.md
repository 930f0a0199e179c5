# X-recovery: New directories are not synced into their parents

Verdict: fixed. Test: `EngineErrorsTest.newEngineSyncsTheParentOfEachDirectoryThatItCreates`

A lead of a model tester, by reading. A node's directory, `state` and the engines' directories were created with no fsync of their parents, so
POSIX allowed a power loss to remove them with their synced files. The test records the fsyncs; no such loss was produced on a file system.

**Fix.** `PrivateFiles.createDirectories` syncs the parent of each directory that it creates, and the log, the engines and the data directory use it.

**Cost.** Two more fsyncs per replica at a node's first start.
