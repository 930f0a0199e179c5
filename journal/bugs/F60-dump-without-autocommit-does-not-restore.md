# F60: A dump with `--no-autocommit` does not restore a large table

Verdict: open. Test: `LargeRestoreIT.dumpWithoutAutocommitRestores`

Known issue: a dump made with `--no-autocommit` loads each table in one transaction, so its restore fails with 1197 on a table over the limit of a transaction, after it has dropped that table. Dump with `--skip-no-autocommit`, or delete the `autocommit=0` lines of an existing dump.

Found by a model tester of the operator's commands, with 500,000 narrow rows, and also present in 8202c94. The dump is complete, and the restore exits with 1. Recent releases of `mariadb-dump` appear to set the
option by default; only 10.11, which does not, was run.

**Why it stays open.** A transaction is held in the primaries' memory, and that limit is what keeps a node alive (N42). Committing in parts when a session looks like a restore would commit half of a transaction
for any application that sets the same variables. Transactions on disk would be a new feature. No attempt was built.
