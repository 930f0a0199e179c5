# N69: Some dumps do not load into MySQL or cellgate

Verdict: fixed. Test: `TableDefinitionIT`

Found by a model tester of backups. Of 148 random schemas, 74 did not load into MySQL.

| Cause | Fix |
|---|---|
| The default of a `TEXT`, `BLOB` or `JSON` column was printed as a literal, which MySQL refuses | It is printed in parentheses |
| The shortest digits of the largest `FLOAT` exceed it when read as a `DOUBLE` | That default is printed with a `DOUBLE`'s digits |
| Rows over 65,535 bytes, keys over 3,072 bytes with their numbers and dates, and keys on `CHAR(0)` were accepted | `TableSizeLimits` refuses them |

The test finds each of MySQL's limits by bisection, and compares both servers on either side of it.

**Cost.** Only a dump can still create such a table; see [F37](F37-old-dump-does-not-restore.md). It must be narrowed before its dump loads into MySQL.
