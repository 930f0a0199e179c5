# R53: Four account rules do not hold

Verdict: fixed. Test: `AccountRulesTest.namedLocksEndWithTheRights`, `newPasswordClosesOtherConnections`, `defaultKeywordRestoresTheAccountsValue`, `rowLimitDoesNotTruncateDump`

Found by a model tester of drivers. Accounts without rights took named locks, a new password spared open connections, `DEFAULT` discarded an account's settings, and its row limit truncated dumps silently.

**Cause.** No check covered lock functions. The login's hash was forgotten once it was confirmed. `SET` took the server's default. Dump programs never reset `sql_select_limit`.

**Fix.** Lock functions need `SELECT` on something, and a holder that loses it is closed at its next renewal. A connection keeps its login's hash, and is closed at its next statement once another connection has changed the password. `DEFAULT` gives the value of the login, and dump programs start without the row limit.

**Cost.** Unlike in MySQL, a new password closes the account's other connections, as the manual promised. Three tests had asserted MySQL's behavior, and now assert this one.

The first fix closed a connection at any statement. A model tester of sessions showed that this repeated R20 for Django's `SET autocommit = 1`. Only a statement that starts work, or a ping, now closes it (`newPasswordSparesCommitAndTheStatementsThatFollowIt`).
