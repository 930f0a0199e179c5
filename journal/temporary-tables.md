# Temporary tables and CREATE TABLE ... SELECT

| Option | Outcome |
|---|---|
| Rows in the router's memory | Not built. It would need no DDL and no snapshot that includes the table, but a second implementation of savepoints, unique keys and `AUTO_INCREMENT`. It is the better design for one table per request |
| **An ordinary table in an unlisted database, which the connection maps to its name** | Chosen, by reasoning. Every statement and index works unchanged |

`CREATE TABLE ... SELECT` fills such a table and then renames it, so it is atomic without a second mechanism.

Dropping the table inside a transaction that wrote it would fail the commit, and Hibernate does just that. So `DROP TEMPORARY TABLE` only forgets the name. Each router
periodically drops its tables that no connection holds, which also covers disconnects, crashes and DDL with an unknown outcome.

A backup cannot skip these tables, which was the first plan: a restored `CREATE TABLE ... SELECT` would be empty. Instead their database name has the cluster's id, and
every router drops those of another cluster once the restore allows DDL again. That rule has a unit test, and `BackupIT` restores both kinds of table. No stored form changes.

Each `CREATE TEMPORARY TABLE` is a DDL transaction on all shards. Its cost was not measured.
