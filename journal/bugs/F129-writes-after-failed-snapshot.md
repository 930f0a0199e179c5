# F129: Writes commit after a failed START TRANSACTION WITH CONSISTENT SNAPSHOT

Verdict: open. Test: `QueuedStatementsTest.failedSnapshotStartCommitsNoWrite`

Known issue: if `START TRANSACTION WITH CONSISTENT SNAPSHOT` fails with 1235 or 9002, writes that were queued behind it commit one by one, and survive `ROLLBACK`. Await that statement, and start transactions that write without the clause.

Found by a model tester of clients, on 9fd846e0. It showed in 9 of 9 runs, and in no control.

**Cause, by reading.** `RollbackErrors.opensTransaction` is false for a snapshot, so its failure starts no refusal of writes.

No fix was tried.
