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

## What real clients needed

| Symptom | Root cause | Change |
|---|---|---|
| MariaDB Connector/J 4.0 failed while connecting | Its start-up `SET` calls `FIND_IN_SET` | Added the function |
| It refuses a router without TLS | Version 4 requires TLS by default | Documented `sslMode=disable`. Not tried: a self-signed certificate on every router, which would make Connector/J encrypt loopback traffic too |
| Hibernate's `CREATE TABLE` was refused | It adds `CHECK` to enum columns for servers from 8.0.16 | Advertise 8.0.15 instead of 8.0.36 |
| Hibernate's default id generator failed | Its sequence table has no primary key | Tables get a hidden row id |
| Hibernate's pessimistic lock was refused | It sends `FOR UPDATE OF alias` | Accepted when `OF` names every table |
| Hibernate with MariaDB's connector found no tables | It picks the MariaDB dialect from the driver's name. Forced to the MySQL dialect, it looked for the database name in upper case | Hibernate is tested and documented with Connector/J |
| Connector/J threw `ArrayIndexOutOfBoundsException` for a prepared `SELECT *` after `ADD COLUMN` | The driver merges the new columns into those that it saw at prepare time | None; MariaDB's connector handles it |

## Bugs

- `SHOW CUT` failed with 9001 in a long snapshot that was 10 s old. Replicas compute log indexes from a
  history of a few seconds, which a frozen cut does not extend. The session now fetches them when the
  snapshot opens.
- The plan cache weighed a text statement by its length with literals, so one `INSERT` of a large value
  could evict every other plan. It now weighs the shape.

## Measurements

A local cluster of 2 shards, on a 32-core machine whose load average was 55 to 67 from other work. The
CPU figures are therefore upper bounds.

| Measure | Result |
|---|---|
| Heap per connection: 10,000 PyMySQL connections, idle after one read | 2.5 KB (12.6 MB to 38.0 MB live; 14.5 MB after they closed) |
| Router CPU per point read: sysbench, 64 connections, 100,000 rows, Zipf keys | 38 to 41 µs, text and prepared alike |
| Where that goes (`perf`, text protocol) | 64% kernel, about half of it in two wake-up and context-switch symbols; 33% compiled Java, with no method above 1.7% |
| Router allocation per point read | 1.3 KB prepared, 1.5 KB text |
| Router system calls per point read with one connection, background traffic included | 2.4 `sendto`, 2.7 `recvfrom`, 3.3 `epoll_pwait2`; the node hop is one send and one receive of those |

The profile shows no single cost in this layer worth removing. What remains is wake-ups, which only
batching can reduce.
