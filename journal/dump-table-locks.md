# LOCK TABLES in a dump file

It locked nothing, so other connections saw a partly loaded table, which MySQL hides by making them wait.

| Option | Verdict |
|---|---|
| Refuse it | No default dump could be restored |
| Load each table in one transaction | Tables above the transaction limit could not be restored |
| A lock in the catalog | Chosen. It raises the table's version, so the guard of every program enforces it on all routers. It costs two catalog changes per table |

Others get error 1027 instead of waiting. The lock holds while it is in the catalog, so no clock decides a result: expiry only permits another
connection to remove it, and the owner then gets 1100. A renewal keeps the version, or it would abort the owner's open transaction.

`mysqldump --set-gtid-purged=ON` exits with 0 and no tables. It does the same against MySQL 8.4.2 with `gtid_mode = OFF`, and sends the same statements
with or without the option. Reporting `gtid_mode = ON` would put `SQL_LOG_BIN = 0` into every default dump, so that was left as it is.
