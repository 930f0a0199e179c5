# F80: A storage outage in which stat fails too makes every node exit

Verdict: open. Test: `LogOpenerTest.deviceIsProbedUntilItsMediaErrorEnds`, for the part that is fixed

Known issue: If a storage outage fails the write of an engine's `OWNER` file, or directory operations below a `state` directory that still answers `stat`, a node can exit, and stays down after the outage. No acknowledged write was lost in any run. Run nodes under a supervisor, or run `cluster start` after the outage.

Found by a model tester of the [fix for storage outages](X-recovery-storage-outage-empties-shard.md), with EIO injected by `LD_PRELOAD` into every call on the `state` directories for 12 to 20 s.
All five nodes logged "Keeping the data" and exited at their first reopen, in 3 of 3 runs. After a restart all rows were there. With EIO only on open, read, write and fsync, no node exits.

**Cause.** `NodeProcess.serveUntilCorrupted` creates the log's `FileSystemDisk` outside `LogOpener.openWithRetries`, and a plain `IOException` is not taken for a media error.
A second exit, seen once: `EngineOwner.claimDirectory` throws `CommandException` for a replica that has just been emptied.

**The part that is fixed.** Before a node reopens its data, it waits until `stat` of `state` returns no media error. In the reproduction no node exits any more, with 1 shard and with 3.

**Not tried.** Treating a media error anywhere in the reopen as one more retry would also end the other exits. But it opens engines while `stat` fails, when an intact file can appear to be missing,
and a missing file rebuilds a replica at once. An exit discards nothing.
The manual now states the exit, and its example unit has `RestartSec=3`, which was not run under systemd.

**No Java test of the exits.** The unit test covers only the wait. `StorageOutageIT` gets its EIO from reading `/proc/self/mem`, which cannot fail `stat` or `mkdir`. A test needs a native library or a FUSE file system.
