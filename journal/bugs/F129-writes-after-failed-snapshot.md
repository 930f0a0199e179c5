# F129: Writes commit after a failed START TRANSACTION WITH CONSISTENT SNAPSHOT

Verdict: fixed. Test: `QueuedStatementsTest.failedSnapshotStartCommitsNoWrite`, `QueuedStatementsTest.failedAccountCheckOfSnapshotRefusesQueuedStatements`, `RollbackErrorTest.refusedSnapshotRefusesQueuedStatements`

Found by a model tester of clients, on 9fd846e0. It showed in 9 of 9 runs, and in no control.

After 1235 or 9002, writes that were queued behind that statement committed one by one, and survived `ROLLBACK`.

**Cause.** A failed `BEGIN` started [F85](F85-queued-writes-commit-after-rollback.md)'s refusal only if it asked for a transaction that may write, and had reached its implicit commit.

**Fix.** With autocommit on, every `BEGIN` or `START TRANSACTION` that fails and leaves no transaction open starts the refusal. That includes a snapshot's account check, and `READ ONLY` after 9004.
With mysql2 on a cluster, the queued write committed in 3 of 3 runs before, and in 0 of 3 after.

**Not covered.** The router never runs a `BEGIN` that has a syntax error, whose `PREPARE` failed, or that follows a failed statement in one packet. Later writes then run under autocommit, as in MySQL 8.4. `ClientDefectIT` shows all three on both servers.

**Cost.** [F38](F38-pooled-connection-refuses-writes.md) now follows a failed snapshot too.
