# R154: A cursor's fetch plans its statement again

Verdict: fixed. Test: `AccountRulesTest.cursorOnReplacedViewEndsWithTheRightsOnItsOldTable`, `cursorOutlastsDdlAndAnUnrelatedGrant`

Found by model testers of sessions and of clients. A cursor on a view that was then replaced outlasted a `REVOKE` on the old view's table. After DDL, the fetch of an account with a grant on a database got 1146 or 1054, or closed the connection.
The fix of [K16](K16-revoked-account-keeps-reading.md) caused the second part; no release has it.

**Cause.** To check the rights behind views, a fetch planned the statement with the present catalog, and with another statement's parameter types.

**Fix.** A prepared statement keeps the names of the tables that its last execution read, and a fetch checks those.

**Cost.** One small list for each execution of a prepared statement.
