# K17: A view's text shows a scoped account tables on which it has no right

Verdict: fixed. Test: `ScopedGrantTest.viewShowsItsQueryOnlyToAReaderOfItsTables`

Found by a model that checked the promises on real processes.

**Cause.** The restricted catalog kept each granted view whole.

**Fix.** It drops the query of a view that names a table which the account may not read. `VIEW_DEFINITION` is then empty, and `SHOW CREATE VIEW` gives error 1345. Such an account could not read the view either.

**Cost.** A scoped account's metadata statement parses each view that it can see. Its dump fails at such a view.
