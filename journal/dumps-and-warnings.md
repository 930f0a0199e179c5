# Dumps and warnings

## `mysqldump --all-databases` dumped nothing

It exits with 0 and no tables unless `SHOW DATABASES` lists `mysql`. Storing such a database would need a migration, so it is only listed.

`mariadb-dump --all-databases` then failed, because it expects its log tables in that database. So it is not listed to that program.

## Dumps without `--single-transaction`

The default options failed at `LOCK TABLES ... READ`, and `--skip-lock-tables` read each table at its own cut.

| Option | Result |
|---|---|
| Keep refusing | Leaves `--skip-lock-tables` inconsistent, with exit status 0 |
| Real table locks | A dump would stop all writers |
| A snapshot for any `LOCK TABLES ... READ` | Silently wrong for an application that relies on the exclusion |
| **A snapshot for a client whose `program_name` is a dump program** | Chosen. It begins at the first change of database, whose failure stops mysqldump |

## Warnings

Passing a collector through every evaluator would have changed each signature, so it is a `ScopedValue`, like `ValueBudget`. A page carries
its warnings after its output, in one byte if there are none; a point read has no trailer. Strict mode is a property of the collector, so
one code path gives the error of a write and the warning of a query or of `INSERT IGNORE`.
