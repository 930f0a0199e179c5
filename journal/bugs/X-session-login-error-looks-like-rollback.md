# X: After a failover, commit() reports a rollback for an unknown outcome

Verdict: fixed. Test: `RefusedConnectionSetupTest.commitThatFailsOverDoesNotReportRollback`

A model tester's lead. When its connection breaks, Connector/J with several hosts logs in again inside the failing call, and throws the error of that login.

**Cause.** A login that had to read an account or a database failed with 9001 to 9003. In the test, `commit()` then threw 9003, which the manual's loop retries, although
a commit on a broken connection can have succeeded. The lead named 1053, which that loop does not retry.

**Fix.** Such a login fails with 1053 (`08S01`), and has the cause in its message.

**Cost.** One error code changes. The driver's own queries after a login can still get 9002 if the router has no memory for them, and the router cannot tell them from the application's.
