# R65: A wait in `GET_LOCK` outlasts its client and its timeout

Verdict: fixed. Test: `NamedLockTest.disconnectEndsWaitAndFreesLocks`, `statementTimeoutEndsWait`

Found by a model tester of drivers. 60 s after a disconnect, the client's row locks and named locks were still held. `max_execution_time` did not end the wait.

**Cause.** The calls run before their statement begins, so the connection took the wait for a write that must finish, and no timer ran.

**Fix.** A running acquisition is discardable, and the calls have the statement's timeout. The check for a silent host now also covers a connection that holds only named locks.

**Cost.** None.
