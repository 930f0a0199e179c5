# M604: A resumed router accepts a revoked account

Verdict: fixed. Test: `AccountFreshnessTest.revokedRightIsDeniedAfterASuspensionThatNoClockShows`, `NamedLockTest.closesHolderAfterASuspensionThatNoClockShows`

Found by a model, by reading. On real processes of b02c3719, a dropped account logged in and read a row. The second-host rule does not cover that check.
It is the part of [W2](W2-resumed-before-clock-correction.md) that concerns accounts.
A router trusts its cached accounts for 2 s of its own clock, and `REVOKE` waits only 7.4 s for a router that does not confirm. If no clock shows a suspension, the resumed router authorizes
logins and statements from that cache until its first current message, or for the rest of the 2 s. By reading, such a statement can read current rows, and write.

The leases of named locks had the same defect, found by reading. Their writes are fenced, but reads, pings and a repeated `GET_LOCK` succeeded after another connection could have taken the lock.

**Fix.** A plain `SELECT` starts on the router's clock, and has a [second host's](../second-host.md) reply before its first row. If the time that the clock has missed by then exceeds what was left of
the account's or a lock's validity, the router discards the rows and runs the statement again, with all checks (`DeferredCheck`). `PREPARE` authorizes again after its catalog read.
Logins, the status page, other statements that need rights, and other statements and pings of a lock's holder ask a second host first.

**Cost.** None for root without named locks, and no message for plain reads. The others wait for one round trip within the site; so does a `SELECT` on a long snapshot or a named cut.
On real processes (32 shards, 40 ms between sites, a busy machine), an account's median login and read stayed within about 1 ms of root's, also with another site paused.
With the nodes of the router's own site paused, the round trip crosses sites: a login took 42 ms against root's 1, and a read of a named cut or long snapshot 81 ms against 41.
The 14 test cases that expect a refusal fail on the code before the fix. They use the fake cluster; no hidden suspension was repeated on real processes.

| Rejected fix | Cost |
|---|---|
| Ask a second host before each statement | A second round trip for every read from another host |
| Let a primary refuse a write from an old position | Changes in three commit paths, to save a round trip within the site on a write of 40 to 80 ms |
| Refuse the read instead of repeating it | A forward step of the wall clock would refuse reads, as in [F20](F20-forward-clock-step-refuses-reads.md) |
