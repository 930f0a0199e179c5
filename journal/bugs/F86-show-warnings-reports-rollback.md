# F86: SHOW WARNINGS still reports a rollback after a committed write

Verdict: fixed. Test: `ShowWarningsMemoryTest`, for query memory `ShowWarningsMemoryTest.listEndsWithItsCauseWhenQueryMemoryIsExhausted`

Found by a model tester of clients and connectors. Other connections had filled the budget of unread rows. After a committed `UPDATE` with 500 notes, Connector/J's `getWarnings`
threw 9002 with SQLSTATE 40001, for 9 of 9 updates. That invites a second write.

**Cause.** [The earlier fix](X-session-show-warnings-looks-like-rollback.md) covered only the budget that retains warnings. Their list is a query, which also needs query memory, output memory and,
if the client asks for one, a cursor.

**Fix.** Whichever budget refuses that query, its result ends with the row of code 9002, which is short and written outside all budgets. `SHOW WARNINGS` opens no cursor.

**Cost.** None. The list can be incomplete in more cases, each of which was an error.
