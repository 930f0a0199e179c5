# LOCK TABLES in a dump file

It locked nothing, so other connections saw a partly loaded table, which MySQL hides by making them wait.

| Option | Verdict |
|---|---|
| Refuse it | No default dump could be restored |
| Load each table in one transaction | Tables above the transaction limit could not be restored |
| A lock in the catalog | Chosen. It raises the table's version, so the guard of every program enforces it on all routers. It costs two catalog changes per table |

Others get error 1027 instead of waiting. The lock holds while it is in the catalog, so no clock decides a result: expiry only permits another
connection to remove it, and the owner then gets 1100. A renewal keeps the version, or it would abort the owner's open transaction.

## A table in one transaction

With `--no-autocommit`, a dump inserts all rows of a table in one transaction. The lock hides the table, so the router commits before each further `INSERT`, and keeps the client's transaction open.
Before the first such part, it checks that the table was empty, and marks the lock as loading. The client's commit clears that mark, which is the commit point. Any removal of a marked lock gives the table a new, empty id in the same
catalog change. That covers a rollback, a disconnect, a crashed router, and a restore to a point during the load.

| Option | Verdict |
|---|---|
| Commit the parts for good | An interrupted load would leave half of a transaction |
| Delete the rows on a rollback | Needs a job that outlasts the router |
| Divide only a transaction that nears the limit | The router does not know the nodes' limits, and one statement of narrow rows takes a large share of them |

`mysqldump --set-gtid-purged=ON` exits with 0 and no tables. It does the same against MySQL 8.4.2 with `gtid_mode = OFF`, and sends the same statements
with or without the option. Reporting `gtid_mode = ON` would put `SQL_LOG_BIN = 0` into every default dump, so that was left as it is.
