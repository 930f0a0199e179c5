# F82: A resumed router runs the reads and writes of a dropped account

Verdict: open. Test: `StaleAccountTest.droppedAccountCannotReadWhileRefreshIsDelayed`, `StaleAccountTest.droppedAccountCannotWriteWhileRefreshIsDelayed`

Known issue: a router that was paused or cut off during `DROP USER` or `REVOKE` applies the old rights until its next catalog refresh succeeds, so the account can still read current rows and commit writes there. Before you rely on the change, stop that router or keep clients away from it until it refuses the account.

Found by a model tester, in a recorded history with a paused site. A router got SIGSTOP, another ran `DROP USER`, and 8 s later the first got SIGCONT, with statements waiting on the account's open connections.
A `SELECT` returned a row written 6 s after the drop, and an `INSERT` committed (4 of 4 attempts; without the pause, error 1142 in 4 of 4). The connections got 1142 when tried 1.5 s after the resume.
In a partition, the cut-off router accepted a login 3 s after the drop, and after the heal committed writes sent 4.5 and 4.9 s after it (2 of 2). `docs/sessions.md` promises that a change of rights arrives in about a second.
`REVOKE` was not tried; it depends on the same check.

**Cause.** `SessionState.hasAccess` uses the cached catalog with no bound on its age. For plain reads and writes, the timer of `CatalogRefresher` renews it, and a late or failed refresh has no effect on the check.
The tests hold that periodic read for 7 s after the drop, and let all other catalog reads succeed. They do not cover login.

**No fix has been tried.** The bug was found too late to test one.

**Fix to try.** Record the monotonic time at which the last successful refresh started. If it is older than a few seconds, let a non-root statement or login refresh first, where `AccessControl.needsAccountsAtToken` is checked (execute and prepare). Traps, from reading the code:

- A fix must not refuse reads in a site loss. Refresh from replicas, at a cut that the read itself would accept. `CatalogCache.refresh` tries a primary first, for up to 2 s, and fails with `NO_PRIMARY` unless its predicate accepts the replicas' catalog.
- The periodic refresh accepts a cut up to 5 s old, so its success does not prove fresh rights. A session that allows staler reads must keep them while that refresh fails. Comparing the catalog's cut with the read's cut may be safer than a timer. Writes need a primary anyway, and can check there.
- Record the start of the refresh, not its end: a reply from before the pause can arrive after it. For the same reason, a statement must not wait on a refresh that began before the pause. Record it also when the catalog is unchanged.
- After a resume, all connections need the refresh at once. Share one new read, and keep statement timeouts and `KILL` effective during the wait.
- A write that passed the check and then waits for a primary through a partition can still commit late. It needs another check before it is retried or committed.
- The monotonic clock advances during SIGSTOP, but may not while a machine is suspended.
