# R209: GET_LOCK waits 40 s without a quorum, whatever its timeout

Verdict: fixed. Test: `NamedLockTest.timeoutEndsTheRetriesWhileTheShardHasNoPrimary`

Found by a model tester of transactions: `GET_LOCK('x', 1)` got 9003 after 40.3 s, where a write gets it after 3.5 s. In the test, with an injected 9003, the call had not returned after 30 s; the test now takes 6 s.

**Cause.** [R17](R17-lock-holder-reads-stale-row.md) applied the call's timeout to lock waits only. `DdlOperation` repeated the transaction for 40 s after each transient error.

**Fix.** The same limit, the call's timeout but at least 5 s, also ends those repetitions. The attempt that is running then can take 3.5 s more. The other lock functions have no timeout, and keep the 40 s.

**Cost.** A call with a short timeout fails in a failover of more than 5 s, which it used to outlast.
