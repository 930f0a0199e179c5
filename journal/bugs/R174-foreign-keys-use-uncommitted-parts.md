# R174: Foreign keys of other connections use the uncommitted parts of a dump's load

Verdict: fixed. Test: `TableLoadForeignKeyTest`

Found by a model tester of backups, as a regression of [F60](F60-dump-without-autocommit-does-not-restore.md)'s fix. No release had it. While a dump without autocommit loaded a table, another connection could insert a child of an
uncommitted row, cascade a delete into such rows, or validate a new foreign key against them. The load's rollback then left orphans.

**Cause.** The router checked table locks only for the tables that a statement names. Row locks had protected the others, and storing a part releases them.

**Fix.** Every access through a foreign key requires the related table's version, and now checks its lock there: error 1027, unless the connection owns the lock. A router whose catalog precedes the lock fails that version check, and plans again.
Any lock counts, because the loading mark changes without the version. `ADD FOREIGN KEY` reads the current catalog, so it refuses only a loading parent, when its job starts and when it completes.

**Rejected.** Checking all tables that a plan's foreign keys could reach would also refuse writes that read none of them, such as an `INSERT` into the parent of the locked table.

**Cost.** During a dump with autocommit, such writes now also get 1027, where they used its committed rows. `ADD FOREIGN KEY` does not remove an expired lock; a query of the locked table does.
