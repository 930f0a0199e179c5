# R113: Four small differences from MySQL

Verdict: fixed. Tests: `DumpHistogramTest`, `reports.txt`, `values.txt`, `differences.txt`

Found by a model tester of clients.

| Case | Cause | Fix |
|---|---|---|
| `ANALYZE TABLE ... UPDATE HISTOGRAM` did not commit, so a later `ROLLBACK` removed a row that MySQL keeps | It was parsed as an empty `SET` | It is DDL without effect |
| `DAYNAME(d) + 0` was 0, not the weekday | It is plain text | Error 1235 |
| A `DATE` equaled the parameter 20240102050000 | The number was converted to a `DATE` | It keeps its time |
| `JSON_KEYS('{"a": 1}', '$[0]')` was not NULL | The path wrapped the object in an array, as in other functions | A third operand turns that off. Nodes of 7db1afcd ignore it, and give the old result |

Checks and generated columns are stored as text, so they keep the old meaning of `DAYNAME` and `JSON_KEYS`. Otherwise stored rows and index entries would no longer match their definitions.

**Not changed.** A tester of queries saw other rows than in MySQL for text with an offset in a `COALESCE` or common table. In 12 forms, MySQL applied the offset in six and ignored it in six. cellgate applies it in all, and `docs/sql-differences.md` says so.

**Cost.** The histogram statement needs administrator rights, like `ANALYZE TABLE`.
