# K16: A revoked account keeps reading its long snapshot and cursors

Verdict: partly fixed. Test: `RevocationIT.cutOffRouterRefusesAccountsWhoseRightsItCannotCheck`, `AccountFreshnessTest.routerWithoutFreshReplicasServesOnlyRoot`, `AccountRulesTest.cursorEndsWithTheRights`

Found by a model that compared the journal with the manual, which promises that `REVOKE` and `DROP USER` apply to open connections. `RevocationIT` had been changed to require the read (K62).

**Cause.** A long snapshot ignored a failed check of the accounts, so that a dump outlasts a partition. A cursor's fetch had no check.

**Fix.** Both need accounts as fresh as a replica read does, and a fetch checks the statement again if the grants have changed. K62's assertion is restored.

**Unlisted routers.** `REVOKE` waits for the routers of the replicated placement, including those that are leaving. A router leaves that list only after it has been down.
On real processes, a router was paused, removed and resumed. It closed its connection at the first statement, both for a reader and for an administrator.
So only a unit test shows the remainder, with a router that no placement knows (`AccountFreshnessTest.revocationAppliesOnAnUnlistedRouter`, expected to fail). A router that is removed while only its controller is cut off was not tried.

**Cost.** On a router that is cut off, only `root` can finish a dump.
