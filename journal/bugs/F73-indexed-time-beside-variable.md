# F73: An indexed TIME column equals no string that depends on a variable

Verdict: fixed. Test: `TimeVariableTest.indexLookupComparesAsTimes`

Found by a model tester of this round's fixes. With `KEY (starts)`, `starts = DATE_FORMAT(NOW(), '%H:%i')`, `starts = @v` and `starts = CONCAT(?, ':', ?)` found no row, where MySQL finds one. No release had the bug.

**Cause.** [An earlier fix](X-sql-values-of-leads.md) compared such strings as text in every plan. MySQL does so in a filter. Its lookup of one value in an index converts the string to a time, and does not check the equality again.

**Fix.** `TimeLookups` compares as times where MySQL usually makes that lookup: in a conjunct of a `SELECT`, if an index has the column after a fixed prefix, and constants, or the other conditions of a `LEFT JOIN`, give no whole unique key.
The rule comes from 48 statements on 10 key layouts against MySQL 8.4.2. `UPDATE`, `DELETE`, `OR` and `<=>` compare as text in both.

**Rejected.** Comparing as times on every key column would make `DELETE` remove rows that MySQL keeps.

**Cost.** Text that is no time gets 1235 in such a lookup, as it did before the earlier fix. For a string that is not in the column's format, the result still depends on MySQL's plan, which is part of the open W9:

| Case | MySQL | cellgate |
|---|---|---|
| Another condition makes MySQL choose a range, as in `t = @v AND id > 5` | No row | The row |
| MySQL reads the table of an inner join by another key, or scans it | No row | The row |
| `t = @v OR t = @v`; `MAX(t)` with a whole unique key | The row | No row |
