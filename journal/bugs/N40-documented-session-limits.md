# N40: Reads after REVOKE, a forged token, and a dump's LOCK TABLES

Verdict: fixed. Test: `SessionTokenTest.forgedTokenIsRefusedAndNotKept`

A model tester of clients confirmed three behaviours that the manual describes. I compared each with the promises, and changed none.

| Behaviour | Why no promise is broken | What a change would need |
|---|---|---|
| Reads continue for about 1 s after `REVOKE`, even with its token | That is the promised delay; only write rights follow the token at once. A token bounds the age of rows, and those are right | Leases on the accounts, which every `REVOKE` outwaits |
| A forged token makes a connection's reads fail until its reset | A read with a token may not see older data, so it must be refused. Other connections are unaffected, and the manual says to sign the cookie | Ignoring the token, which would break that promise, or trusting wall clocks to recognize it |
| A dump file's `LOCK TABLES ... WRITE` locks nothing | It is accepted only after a dump file's header, and statements that could rely on it are refused. Each `INSERT` is atomic, and no promise makes a restore atomic | Table locks in the catalog, a new feature |

A cut-off router cannot learn of a `REVOKE`. It cannot write, and its reads end with the staleness bound. A long snapshot that is already open continues, with data
that the account was allowed to read.

The first and last rows have since changed: `REVOKE` waits for every router, and `LOCK TABLES` locks in the catalog. See [merge-sessions.md](../merge-sessions.md).

So has the second. A token that is over 60 s ahead of the router's site cut fails its own statement with 9001, and is not kept, so it cannot spoil a pooled connection. That needs no wall clock,
and no read ignores an accepted token. A token that is less far ahead delays reads until the cluster reaches it. The cost: a router whose replicas lag by a minute refuses `SET position_token`, and not only the read behind it.
An open long snapshot on a cut-off router now ends too; see [K16](K16-revoked-account-keeps-reading.md).
