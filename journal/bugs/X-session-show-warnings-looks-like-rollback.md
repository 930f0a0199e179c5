# X-session: SHOW WARNINGS reports a rollback after a committed write

Verdict: fixed. Test: `ConnectionMemoryTest.driverReadsWarningsOfCommittedWriteWithoutMemory`

A model tester's lead, by reading; the test reproduced it. No release had the bug. If a router had [no memory for a statement's warnings](X-routers-small-allocations.md), `SHOW WARNINGS` got 9002 with SQLSTATE 40001.
Drivers and frameworks send it on their own after a write. Connector/J's `getWarnings` threw `MySQLTransactionRollbackException` for a committed `INSERT IGNORE`, which invites a second write.

**Fix.** The statement succeeds. It lists the retained conditions, and then a row with code 9002 that says that the list is incomplete. MySQL truncates the list too, at `max_error_count`.
Another SQLSTATE would still have thrown an error from a committed write. `SHOW WARNINGS` reads no shard, so admission control does not refuse it.

**Cost.** None. The test that expected the refusal now requires the retained rows and the last one.

A second model checked that change. The old expectation was the bug, and the new one is stricter; both tests fail with the refusal. The driver's test would also have passed with enough memory,
so it now requires the last row, and the committed write.
