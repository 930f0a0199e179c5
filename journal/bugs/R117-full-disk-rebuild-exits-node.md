# R117: A node with a full disk exits when one replica finds a corrupted table

Verdict: fixed. Test: `EngineOpenErrorIT`

Found by a model tester of the core, in 2 of 2 runs. The node exited with "cannot create the directory: No space left on device".

**Cause.** `ReplicaStarter` deferred a replica's start only for a media error.

**Fix.** It also defers for a full disk, when it replaces, opens or reopens an engine, and retries each second. A conflict marker that cannot be written is retried too, while its replica stays stopped and undeletable.
`DurableFiles.writeFile` deletes its temporary file after a failure, so that retries use up no inodes. The test covers the open. The rebuild needs a full file system, so only the tester's script covers it; nothing covers the marker.

**Cost.** None.
