# R92: Three kinds of dump do not load

Verdict: fixed. Tests: `DumpIT`, `replaced_columns.txt`

Found by model testers of exports, reports and schemas.

| Dump | Cause | Fix |
|---|---|---|
| `mariadb-dump` of a generated column: 3105 | It writes the generated values | They are ignored |
| A row whose generated column or check divides by zero: 1365 | A dump turns strict mode off, and cellgate stayed strict | Those expressions only warn, as in MySQL |
| A later column of the primary key as shard key, into MySQL: 1503 or 1506 | `PARTITION BY KEY` was outside the comment that only cellgate runs | It is always inside |

The first two apply while strict mode, `unique_checks` and `foreign_key_checks` are all off. That is a `PlanOptions` field, since plans are cached. Non-strict mode alone would have changed applications that set `sql_mode = ''`.

**Cost.** MySQL no longer partitions a table that it loads from such a dump.
