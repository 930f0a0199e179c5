# R155: Named locks outlast COM_CHANGE_USER

Verdict: fixed. Test: `NamedLockTest.changeOfUserReturnsOnlyAfterTheRelease`

Found by a model tester of drivers, by reading. On real processes, `IS_FREE_LOCK` on another connection returned 0 after 5 of 20 changes of user. Pools use that command to reset a connection.

**Cause.** Only `COM_RESET_CONNECTION` waited for the release.

**Fix.** A login waits for it too.

**Cost.** One commit's latency, for a connection that holds a named lock.
