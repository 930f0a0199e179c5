# M501: A write that committed gets error 1317 when its named lock expires

Verdict: fixed. Test: `NamedLockTest.expiryDuringCommitReportsUnknownOutcome`

Found by a model tester before `GET_LOCK` was released. 18 holders wrote in loops while their router was paused until another router had taken their locks.
No write followed a takeover. But one holder got 1317, which means that the statement was undone, for an `UPDATE` that had committed before the pause.

**Cause.** The renewal timer closed the connection with 1317, whatever was running.

**Fix.** A renewal closes it with 9004. The check before a statement and the fence keep 1317, since no commit is in flight then.
