# R166: ALTER TABLE checks its time zone against a cached catalog

Verdict: fixed. Test: `AccountFreshnessTest.ddlOfRootChecksItsTimeZoneAgainstThePresentColumns`

Found by a model tester of the fix of [R112](R112-ddl-converts-offset-text-in-utc.md); 7db1afcd has it too. Another router made a column a `TIMESTAMP`. At once a session at +03:00 changed it to `DATETIME(3)`, and its 15:00 became 12:00, in 5 of 5 runs.

**Cause.** The refusal was decided in the router before the statement's transaction began, and for `root` without a refresh of the catalog.

**Fix.** `StatementEditor.alterTable` checks the definition that it has locked. A refresh for `root` would only have narrowed the window to a round trip.

**Cost.** None.
