# The session layer: MySQL protocol, transaction state and plan cache

## Authentication

The server must work by default with six clients, and store only hashes.

| Option | Why or why not |
|---|---|
| `mysql_native_password` only | MySQL 9 no longer builds it into the client library |
| `caching_sha2_password` as MySQL does it | The first login needs TLS or an RSA key exchange, which Connector/J refuses without `allowPublicKeyRetrieval` |
| Store what that method caches, SHA-256 twice, so its fast path always applies (chosen) | One round trip, no RSA, no password on the wire |

The cost is an unsalted, fast hash, which the docs state. SHA-1 twice is stored too, for clients that
answer with the older method.

## Losing a transaction without telling the client

MySQL rolls a whole transaction back only with error 1213, and clients rely on that: after any other
error they may retry one statement and commit. Here a transaction also dies with its primary (9003) or
when a wait is interrupted. Ending it silently would let the remaining statements commit alone.

| Option | Problem |
|---|---|
| End it, as for 1213 | A client that retries the statement commits half a transaction |
| Report every such error as 1213 | Hides the cause, and 9003 is a documented code |
| Fail every statement until `ROLLBACK`, as PostgreSQL does | MySQL clients do not expect to be stuck |
| Report the cause, then answer the next statement or `COMMIT` with 1213 (chosen) | One spurious 1213 for a client that restarts without `ROLLBACK` or `BEGIN` |

A refused statement leaves a replica transaction open at its cut. Ending it would run the client's next
statement at another cut.

## Settings that cannot be honoured

- `READ COMMITTED` is accepted and runs at snapshot isolation. The standard allows a stronger level, and
  refusing it would stop frameworks that set it on connect.
- `LOCK TABLES ... WRITE` is in every default dump file, but as a no-op it would break an application that
  uses it for exclusion. It is accepted only while both `unique_checks` and `foreign_key_checks` are 0,
  which is the state that a dump's header sets.
- A handshake that announces latin1 is accepted and runs as UTF-8, because shells send that in the C
  locale. Multi-byte character sets such as GBK are refused: a client that escapes in GBK for a server
  that parses UTF-8 is open to injection.

## Plan cache

One size-bounded cache per router maps (shape or prepared text, database) to a parsed statement. That
holds up to 8 plans, one per combination of parameter types, each with its encoded column packets and
the catalog generation that it was made for. DDL invalidates by generation, so nothing is swept.

A prepared statement holds its text and a weak reference to the cache entry. The first version charged
each one 16 bytes per byte of text to the memory budget, for a syntax tree that connections in fact
share; by that estimate 10,000 connections with 20 statements each would have been refused.
