# K16: A revoked account keeps reading its long snapshot and cursors

Verdict: partly fixed. Test: `RevocationIT.cutOffRouterRefusesAccountsWhoseRightsItCannotCheck`, `AccountFreshnessTest.routerWithoutFreshReplicasServesOnlyRoot`, `AccountRulesTest.cursorEndsWithTheRights`

Found by a model that compared the journal with the manual, which promises that `REVOKE` and `DROP USER` apply to open connections. `RevocationIT` had been changed to require the read (K62).

**Cause.** A long snapshot ignored a failed check of the accounts, so that a dump outlasts a partition. A cursor's fetch had no check.

**Fix.** Both need accounts as fresh as a replica read does, and a fetch checks the statement again if the grants have changed. K62's assertion is restored.

**Open.** `REVOKE` does not wait for a router that the topology file does not list. That router applies it when its cached accounts expire.

**Cost.** On a router that is cut off, only `root` can finish a dump.
