# W8: Each new range of seeds finds more differences from MySQL

Verdict: open. Test: `OpenDifferenceIT.unixTimestampOfADateParameterIsAnInteger`

Known issue: in about 7 of 100,000 generated statements, most with parameters of unusual types, a result's type, a warning or an edge value differs from MySQL's; add a `CAST` to such parameters.

Suspected by a model that read the journal, and confirmed. Each range ran after the fixes of the one before.

| Seeds | Differences in 100,000 | Fixed or refused |
|---|---|---|
| 20000-20199 | 12 | Parameters in `COUNT`, `MIN` and `MAX`; the collation of `FIELD(?, column)`; a malformed date parameter as a `CASE` result; `YEAR()` beside a `SMALLINT` |
| 30000-30199 | 4 | A `TIME` `BETWEEN` text and bytes; the warning of `INTERVAL '' SECOND`; `NULLIF(YEAR()) DIV` |
| 40000-40199 | 7 | None; time ran out |

The others of the first two ranges are defects of MySQL (`MySqlDefectIT`), or depend on its plan. Those of the last:

| Statement | Difference |
|---|---|
| `UNIX_TIMESTAMP(?)` of a date beside time parameters; `MAX(CASE ... ABS(?) END)` in a sum | An equal number of another type |
| `(? << 2) <=> ABS(?)` | The description of a parameter |
| `unsigned_column <= ?` with the text `-01:02:03` | False. MySQL wraps -1 around, and gives true |
| `GROUP BY` a constant that overflows, with no rows | Error 1690. MySQL does not evaluate it |
| `MIN` of an `ENUM` | Depends on an index that only cellgate's table has in the test |
| `k BETWEEN 'a' AND 'a '` | A defect of MySQL: with a padding connection collation, its filter finds 1 of 3 rows for which it selects the condition as true |

No finite run can end this suspicion. Mixed types are still generated only one operation deep.
