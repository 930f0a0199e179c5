# F80: A storage outage in which stat fails too makes every node exit

Verdict: fixed. Test: `StorageErrorIT`, `MediaErrorTest`, `EngineErrorsTest.failedCheckForAFileOrDirectoryIsAMediaError`

Found by a model tester of the [fix for storage outages](X-recovery-storage-outage-empties-shard.md), with EIO injected by `LD_PRELOAD` into every call on the `state` directories for 12 to 20 s.
All five nodes logged "Keeping the data" and exited at their first reopen, in 3 of 3 runs. After a restart all rows were there. With EIO only on open, read, write and fsync, no node exits.

**Cause.** `NodeProcess.serveUntilCorrupted` creates the log's `FileSystemDisk` outside `LogOpener.openWithRetries`, and a plain `IOException` is not taken for a media error.
A second exit, seen once: `EngineOwner.claimDirectory` throws `CommandException` for a replica that has just been emptied.

**First attempt.** Before a node reopened its data, it waited until `stat` of `state` returned no media error. That ended the reproduction, but not the exits for an outage below `state`, or of writes only.

**Fix.** A media error no longer ends a running node. If it is not one of the log's or an engine's own files, the node closes everything and opens it again a second later, as a supervisor's restart did.
A replica whose engine cannot be replaced tries again every second while the others serve. Reading the other error paths, and every query of the JDK that hides an error, showed these siblings:

| With EIO | Before | Now |
|---|---|---|
| An emptied replica fails again in the same outage | Three rebuilds in a few seconds, then an exit or a stopped replica | It does not count until the replica has been verified again |
| `statvfs` | 0 free bytes, so every holder released its retained snapshots | That measurement is skipped |
| `stat` of `CONFLICT` | The replica stayed stopped for a conflict that it did not have | It waits until the file can be examined, and is not rebuilt meanwhile |
| Reading `OWNER` | Treated as missing | A media error of the engine |
| `stat` of the creation or drain marker | Treated as missing | The node tries again |
| `stat` of an existing directory | `FileAlreadyExistsException`, and an exit | A media error |
| RocksDB's checks for a file or directory, which no run hit | A text without the error's name, and an exit | A media error |
| Deleting a released checkpoint or a replaced generation | An exit | The files stay until the next open. Such a checkpoint can return, until its lease expires |

`Files.notExists` is true only for ENOENT, so its uses before a deletion or creation were already safe.

**The test** loads a library with `LD_PRELOAD`, since no file can make `stat` or `mkdir` fail with EIO, and a Java `FileSystem` would not reach RocksDB. Without the fix, 8 of its 10 cases fail.
`MediaErrorTest` substitutes ELOOP for EIO to test `OWNER`, `CONFLICT`, an existing directory and the free space. It also tests the rebuild limit's condition and a retried engine replacement.
Each of its 6 cases fails with these parts of the fix reverted. `StorageErrorIT.drainOutlivesAFailedStatOfItsMarker` tests the drain marker. The creation marker has no test of its own.

**Unchanged.** A process that is started while its own lock file or `identity.json` cannot be written fails with that error. `identity.json`, `addresses.json`, `instances.json` and a checkpoint
that return EIO when they are read still count as corrupted, since a bad block must not keep a node down. The node then starts unverified, or drops that snapshot.

**Cost.** A node or replica whose disk fails for good now retries and logs without end, instead of exiting. A bad block in `OWNER` rebuilds its replica. The integration tests need gcc.
