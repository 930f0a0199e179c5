# K9, K10: Differences for which MySQL has another plan or statement

Verdict: breaks no promise. Test: `ScriptComparisonIT`, `MySqlDefectIT`, `DocumentedDifferenceIT`

Found by model testers that compared statements with MySQL 8.4.

| Id | Difference | What the test shows |
|---|---|---|
| K9 | Beside foreign keys, a joined `DELETE` or `REPLACE ... SELECT` differs from MySQL's default plan | With `JOIN_ORDER` or `SQL_BUFFER_RESULT`, MySQL changes the same rows (`foreign_keys.txt`) |
| K9 | An `UPDATE` that duplicates a key and orphans a child gets 1451, not 1062 | The codes do differ. Both violations are real, and neither server changes the row (`differences.txt`) |
| K10 | A prefix seek misses `straße` for `strasse` | MySQL misses it too (`key_parts.txt`) |
| K10 | After `MODIFY`, an expression index uses the new collation | MySQL keeps the old one, but gives cellgate's result for a new table with that definition (`mysql-defects.txt`) |
