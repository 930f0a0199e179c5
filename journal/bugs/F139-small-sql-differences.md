# F139: Three small differences from MySQL

Verdict: fixed. Test: `ValuesIT.cellgateGivesTheExpectedValues`

Leads of model testers, which a model confirmed against MySQL 8.4. `ParameterHistoryTest` covers the second.

| Difference | Cause | Fix |
|---|---|---|
| `SUBSTRING_INDEX('a:::b', '::', -1)` gave `b`, and MySQL `:b` | MySQL searches multibyte text only forward | `StringSearch` does too |
| A prepared statement that once got a number for a string column still compared numbers after an `ALTER TABLE` that changes nothing | The table kept its version, which the fix of F87 compares | The clauses after which MySQL prepares again create a version, except `DISABLE KEYS` and `ENABLE KEYS` |
| A rounded `DECIMAL` default raised no note 1265 | Nothing collected the notes of DDL | `DdlExecutor` collects those of its last attempt |

On real processes, 14 DDL statements have MySQL's notes.

**Cost.** Such an `ALTER TABLE` is now a transaction over all shards, and open transactions on the table can get 1412 or 1213.
The fix first included `DISABLE KEYS` and `ENABLE KEYS`, which caused [F147](F147-disable-keys-aborts-transactions.md). That part was reverted.
