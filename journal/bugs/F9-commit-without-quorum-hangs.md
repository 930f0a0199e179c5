# F9: A primary that keeps its lease but cannot commit answers no write

Verdict: fixed. Test: `StalledPrimaryScenarioTest.statementsFailInTimeWhileThePrimaryCannotCommit`

Found by a model tester of the core. With a site down and one full disk, an autocommit UPDATE had no answer for as long as the fault lasted, and later
statements got 9003 only after the lock wait timeout of 50 s.

**Cause.** A follower with a full disk still acknowledges the lease, so the primary stays. Nothing limited its wait for an entry to be applied, and a
statement polled for a quorum until its lock wait timeout.

**Fix.** The primary ends both waits after 5 s. A statement that logged nothing gets 9003. For a logged commit the router asks for the outcome for
10 s more, and then reports 9004. The timeout is on the node, because a router cannot tell a logged commit from a wait for a lock. Stepping down would not
help: no other replica has a quorum either. `KILL QUERY` and `max_statement_time` still do not end a logged commit.

The simulator's full disk did not keep a follower stalled, since partial writes extend its log. The scenario refuses all writes instead.

**Cost.** A single-shard commit that takes over 15 s gets 9004, even if it then succeeds.
