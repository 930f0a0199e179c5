# F19: Small differences from MySQL in variables, times and metadata

Verdict: fixed. Test: `ValuesIT.cellgateGivesTheExpectedValues`

Found by a model tester of clients. The last three were also leads of the earlier testers.

| Difference | Cause | Fix |
|---|---|---|
| `code = @code` ignored the variable's collation, and `@stock - 6` its sign | A variable was read as a literal | It keeps its type, and its collation is as strong as a column's |
| `ORDER BY id > @from, 1` ignored the position | A name after `@` was taken for the keyword, so later literals became parameters | It is a name |
| `opens = '10:11:12.7'` missed the `TIME` row that this text had stored | MySQL rounds the text to the column's digits | So does cellgate, except in `CASE` and for a parameter, as MySQL |
| `... AS new ON DUPLICATE KEY UPDATE n = n` succeeded | The name was resolved to the table | Error 1052 |
| A `Z` suffix, an offset beyond 14 hours, `-00:00`, and an offset after the minutes were accepted | The pattern was ISO 8601's | Error 1292 in an assignment, and 1235 elsewhere |
| A binary time parameter kept its fraction in a string column | MySQL drops it | It is dropped |
| Connector/J named `TEXT` types one size too large | With `character_set_results = NULL`, the length was still multiplied by 4 | It is the stored length |

**Cost.** Applications that sent `Z` must send `+00:00`, as for MySQL.
