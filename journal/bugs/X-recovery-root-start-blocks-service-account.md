# X-recovery: A start as root blocks the service account's next start

Verdict: fixed. Test: `RollbackRecordOwnerTest.refusedStartLeavesNoRecordDirectory`

A model tester's lead; reproduced on real processes. After a reboot, root started a node whose data directory belongs to a service account. It created the directory of the
rollback-detection record in `/dev/shm`, refused it because its owner differed from that of the data, and left it there. The service account's start then failed with the same error.

A start now deletes the directory that it has just created and refuses, and names the user to start as. The test runs only as root. No cost.

By reading, if the service account's directory already exists in `/dev/shm`, root's start succeeds, and creates data files that need a `chown` afterwards.
