# Trial as a new user

## Problem

The SQL layer, the clients and the commands were each tested by their authors. Nobody had followed the docs from the archive to an
export, or judged the documented limits as an application would meet them.

## Limits that could lose data or give a wrong result

Mixed operand types are in [differential-test.md](differential-test.md).

| Case | Options | Chosen |
|---|---|---|
| An explicit `AUTO_INCREMENT` value lies in another router's range, so `REPLACE`, `IGNORE` or `ON DUPLICATE KEY` with a generated id hit an unrelated row | One counter for every insert costs a cross-site commit each. Invalidating all ranges on each explicit id taxes every upsert. Error 1062 ends the overwrite, but fails once per loaded row | The shard detects that the duplicate has the generated id. The router drops its range and repeats the statement, inside a transaction too. An id can still repeat where the rest of a composite key differs |
| `collation_connection` was accepted and ignored, so `? = 'a '` had other padding than the client asked for | Refusing it breaks every framework that sets `utf8mb4_unicode_ci` | Literals, parameters and computed strings follow it, and it is part of the plan cache key. Collations that cellgate lacks are 1273 |
| `DROP KEY u, ADD UNIQUE u (...)` failed on a duplicate and left no unique key | Undoing is unsafe: the dropped index was not maintained, and rows may have the added columns. Applying the other clauses last needs temporary names, and fails for a key on a new column | A unique key is added alone (1235 otherwise). A plain index fails only by `KILL` or an outage, and then still leaves the other clauses |
| `LOCK TABLES ... WRITE` in a dump's session state locked nothing | Refusing it breaks every default dump file | Until `UNLOCK TABLES`, `SELECT`, `UPDATE` and `DELETE` are 1235, so no read-modify-write can rely on it |

## Gaps

| Gap | Change |
|---|---|
| The read log omitted primary reads | It has every `SELECT` |
| Each failed login read the catalog from a primary | Logins share a read, at most one per 200 ms and event loop. Reading replicas instead would refuse a new account for a second |
| `JdbcIT` failed once with 1142: a router had cached the account between `CREATE USER` and `GRANT` | A login to an account without rights reads the newest accounts |
| The status page only counted copies that hold a cut | It lists each export with its age, shards, lease and retained bytes |
| About 90 statements as applications write them | Added `MD5`, `SHA1`, `SHA2`, `FIELD`, `STRCMP`, `ASCII`, `SPACE`, `EXP`, `LN`, `LOG`, `LOG10`, `WEEK`, `WEEKOFYEAR`, `MONTHNAME` and `DAYNAME`. Still 1235: subqueries, `GROUP_CONCAT`, `STR_TO_DATE`, `JSON_OBJECT`, `GET_LOCK`, `DROP COLUMN`, prefix indexes and grants on one database |
| 39 rewritten forms of a topology file | None: 24 gave the same result, and 15 were refused with the field, host or line |
| Hibernate's default mappings emit foreign keys | None: it logs the refusal and continues. Accepting them without enforcement would skip cascades silently |
| Hibernate with MariaDB's driver; `sslMode=disable` for MariaDB Connector/J 4 on a local cluster | None; both are in the docs. The first follows from the driver's name, the second from any server without TLS |

## Deployment on virtual machines

Three hosts of 4 cores, one per site, with no added latency; 4 shards; TLS. The first host was also the operator's machine. The application
used Hibernate 7.4 with default mappings, HikariCP and Connector/J. Four threads inserted a purchase and raised its buyer's total in one
transaction, and two compared both sums in read-only transactions. A site was lost by destroying its host.

| Stumble in the first run | Change |
|---|---|
| The docs did not say how Connector/J trusts `ca.crt`, or how it fails over | A section in `docs/clients.md` |
| After the loss, commits fell from about 150/s to 30/s and stayed there. The driver retries its first host every 50 queries | The documented URL turns that off; commits then returned to about 100/s, as before the loss |
| Replacing the host took one command of 6 s per node, and its router needed a rolling restart | `replace-node --old-host` moves the nodes and the router, in 7 s |
| `cluster status` on a host advised running `certificates` there, and the docs said that it works there | The message and the docs name the operator's machine |
| The runbook's commands lacked `--config` | Added |

The second run started from a new archive and empty hosts, with two copies of the application.

| Step | Result |
|---|---|
| Install, create, start | 4 of 4 shards served |
| Wrong password; no TLS; write by a read-only account | Errors 1045, 3159 and 1142 |
| Operator's certificate missing; signed by another authority (first run) | Refused with the file's name; refused in the handshake |
| Site lost, application in a surviving site | Commits in every second; three retryable errors 1213; no failed read |
| Site lost, application connected to that site's router | Writes resumed after 32 s and reads after 62 s, while the driver and the pool timed out on dead connections; 8 connection errors |
| Host replaced at a new address, under load | All 20 nodes and the new router were up at the next check, within a minute |
| Export under load, as CSV | 20,169 purchases and 200 buyers, both summing to 1,007,558. The first run also exported while the site was down |
| End | 27,669 and 22,799 acknowledged commits, and exactly as many rows; 6,564 read-only transactions, none with unequal sums |

Not tried: the systemd unit, certificate renewal, a load balancer, and Parquet on these hosts.
