# F97: A start as root after a crash blocks the service account

Verdict: fixed. Test: `DataDirectoryTest.rootWritesNoFileForAProcessOfAnotherUser`

Found by a model tester of the operator's commands. After the nodes of a service account were killed, `cluster start` as root succeeded and wrote RocksDB files as root.
The account's next start failed until a `chown -R` (2 of 2). No data was lost.

**Cause.** [The earlier fix](X-recovery-root-start-blocks-service-account.md) compared the owners of two files, and never the process's user. After a crash both exist, with the same owner.
Routers, and nodes whose directory was new or emptied, had no check at all.

**Fix.** Before they write anything, the launcher and the process refuse root if another user owns the lock file or, without one, the instance or creation marker.
The owner of `DATA_DIR` is not checked, since root in a container may use a volume of another user. The test runs only as root.

**Cost.** To move a process to root on purpose, run `chown -R` first.
