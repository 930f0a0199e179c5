# R25: Replacing a column overwrites the generated columns that read it

Verdict: fixed. Tests: `replaced_columns.txt`, `RandomAlterationIT`

Found by a model tester of reports. `RENAME COLUMN net TO old_net, ADD net BIGINT` made a stored `gross` NULL. MySQL gives error 3108.

**Cause.** `GeneratedColumnEditor` followed a source column by name. It, `KeyPartColumns` and `IndexMapping` each had their own rule, which also caused [R48](R48-replaced-column-loses-prefix.md).

**Fix.** `ColumnSuccessors` maps old columns to new ones once, by id, for all three. The report's rule, an id and else a generated namesake, would still have accepted `DROP v, ADD v AS (...)` under a column that reads `v`, which MySQL refuses.
As in MySQL, a generated column that the same statement defines again reads the new owner of the name.

**Sibling.** `RowExpression.findSourceColumns` bound every expression as a condition, so a generated column of the type JSON was error 1235. It now binds a value.

**Cost.** None.
