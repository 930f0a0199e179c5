# X-recovery: Deleted table files fail checkpoints, but start no rebuild

Verdict: breaks no promise.

A model tester's lead, seen once. Tried on b66c7a11 with two shards: all table files of site c's running nodes were deleted.
Their checkpoints failed with a warning, because a hard link needs the name. Two exports succeeded from the other sites, with all 6,000 rows, and site c's router read the right count and sum,
since the files were still open. At their restart the nodes rebuilt the replicas from their peers.

Nothing was changed. The open files may be the last readable data, and a checkpoint gets the same "No such file or directory" if only its own directory is removed, so that error should not discard a replica.
Until a restart, such a replica holds no export's cut, and only its log shows the damage.
