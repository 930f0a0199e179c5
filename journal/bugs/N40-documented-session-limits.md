# N40: Reads after REVOKE, a forged token, and a dump's LOCK TABLES

Verdict: breaks no promise.

A model tester of clients confirmed three behaviours that the manual describes. I compared each with the promises, and changed none.

| Behaviour | Why no promise is broken | What a change would need |
|---|---|---|
| Reads continue for about 1 s after `REVOKE`, even with its token | That is the promised delay; only write rights follow the token at once. A token bounds the age of rows, and those are right | Leases on the accounts, which every `REVOKE` outwaits |
| A forged token makes a connection's reads fail until its reset | A read with a token may not see older data, so it must be refused. Other connections are unaffected, and the manual says to sign the cookie | Ignoring the token, which would break that promise, or trusting wall clocks to recognize it |
| A dump file's `LOCK TABLES ... WRITE` locks nothing | It is accepted only after a dump file's header, and statements that could rely on it are refused. Each `INSERT` is atomic, and no promise makes a restore atomic | Table locks in the catalog, a new feature |

A cut-off router cannot learn of a `REVOKE`. It cannot write, and its reads end with the staleness bound. A long snapshot that is already open continues, with data
that the account was allowed to read.

The first and last rows have since changed: `REVOKE` waits for every router, and `LOCK TABLES` locks in the catalog. See [merge-sessions.md](../merge-sessions.md).
