# What a session promises after an error, a reset or a disconnect

## The problem

Reproductions showed that the session layer could corrupt data without any shard being wrong. A retry from `BEGIN` after 9001
committed the first half of a transaction. A retry loop repeated a commit that got 9004. A dropped account's connection took the
rights of its successor. An `UPDATE` followed by `COM_QUIT` was lost.

## SQLSTATE of 9004

| Option | What clients do | |
|---|---|---|
| 40003, the standard's "completion unknown" | Connector/J throws `SQLTransactionRollbackException`. Spring's SQLSTATE translator lists class 40 as a concurrency failure | Debits twice |
| 08007, "transaction resolution unknown" | HikariCP evicts the connection on class 08, and Connector/J's multi-host connections fail over | Invites a retry elsewhere |
| HY000 | Both JDBC drivers throw a plain `SQLException` (`RollbackErrorTest`) | Chosen |

The Spring and HikariCP entries come from reading public copies of their source, not from a run.

## Class 40

One place, `TransactionState.reportFailure`, sees every error before the client does, and rolls back for class 40. The alternative was to
keep the transaction in a failed state until `ROLLBACK`, as PostgreSQL does. That also protects a client that ignores the error, but a client
that trusts class 40 and sends no `ROLLBACK` would get a second error. We kept MySQL's behaviour for 1213.

The rule exposed one more case: `BEGIN` or DDL commits, and is then refused with 9002 or 9003. Class 40 would be false, so that is 9007.

## Cursors

Keeping the execution paused between fetches needs no storage, but the client may run other statements, including `COMMIT`, between them,
and a cut would have to be retained for as long as it likes. Memory alone defeats the purpose of a cursor. So the result goes to a
temporary file, off the event loop, as MySQL stores it in a temporary table.

## Lost hosts

Keepalive covers only idle connections. `TCP_USER_TIMEOUT` covers data in flight, but also ends a live client that leaves its window
closed. So each loop reads `TCP_INFO` of the connections that hold something, every 5 s. In a network namespace with a blackhole rule,
an idle holder's lock was free after 37 s, and that of a holder with an unacknowledged response after 38 s. A live client that read
nothing for 90 s still received its 27 MB.

## latin1

Converting statements from latin1 is wrong for a literal that ends up in a `BLOB`, and not converting is wrong for text. Only the column
decides, after the statement is parsed. Refusing every non-ASCII statement came first, and broke the shell in the C locale. Converting all
of them would change `LENGTH`, hashes, passwords and `BLOB`s silently, and a list of such functions would go out of date. So a statement is converted
if each of its non-ASCII strings is in a position that is known to be safe, and its tables have no binary column.

## Rights and tokens

A statement with a newly presented token first reads the accounts at that token, if it writes or would be denied. Doing so for permitted reads was
rejected: it doubles their requests, and makes them wait for a second shard. MySQL applies a global `REVOKE` to no open connection at all.

## LOCK TABLES in dump files

A real lock would need the whole table's load in one transaction, which is limited to 64 MiB, or a lock that outlives transactions. So it is refused
except after a dump's header. Testing only that both key checks are off was too weak: seed scripts do that too.

## Wrong guesses

- That `BEGIN` inside a transaction starts from the session's characteristics. MySQL passes the access mode and level on.
- That conda-forge's MySQL has Oracle's defaults. Its character set is utf8mb3, so the harness sets utf8mb4.
