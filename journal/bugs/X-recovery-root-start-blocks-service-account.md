# X-recovery: A start as root blocks the service account's next start

Verdict: fixed. Test: `RollbackRecordOwnerTest.refusedStartLeavesNoRecordDirectory`

A model tester's lead; reproduced on real processes. After a reboot, root started a node whose data directory belongs to a service account. It created the directory of the
rollback-detection record in `/dev/shm`, refused it because its owner differed from that of the data, and left it there. The service account's start then failed with the same error.

A start now deletes the directory that it has just created and refuses, and names the user to start as. The test runs only as root. No cost.

If the service account's directory already existed in `/dev/shm`, root's start succeeded, and created data files that needed a `chown`. [F97](F97-root-start-after-crash-blocks-service-account.md) fixed that:
`DataDirectory.acquire` refuses root before it writes any file, whatever `/dev/shm` holds (`DataDirectoryTest.rootWritesNoFileForAProcessOfAnotherUser`).
