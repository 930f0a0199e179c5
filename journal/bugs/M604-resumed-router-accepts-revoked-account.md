# M604: A resumed router accepts a revoked account

Verdict: open. Test: `AccountFreshnessTest.revokedRightIsDeniedAfterASuspensionThatNoClockShows`, which is expected to fail

Found by a model, by reading. On real processes of b02c3719, a dropped account logged in and read a row. The second-host rule does not cover that check.
It is the part of [W2](W2-resumed-before-clock-correction.md) that concerns accounts.
A router trusts its cached accounts for 2 s of its own clock, and `REVOKE` waits only 7.4 s for a router that does not confirm. If no clock shows a suspension, the resumed router authorizes
logins and statements from that cache until its first current message, or for the rest of the 2 s. By reading, such a statement can read current rows, and write.

| Fix, not built | Cost |
|---|---|
| Ask a [second host](../second-host.md) before each statement | A second round trip for every read from another host |
| Authorize again before a result is sent, and let a primary refuse a write from an old position | Changes in the session and in the commit path |

Known issue: A router that resumes from a suspension which its wall clock does not show accepts accounts that were revoked meanwhile, until its first message and for at most 2 s. Restart it instead of resuming it.
