# W8: Each new range of seeds finds more differences from MySQL

Verdict: open. Test: `OpenDifferenceIT.comparisonWithInvalidDateFailsWithoutRows`

Known issue: about 5 of 100,000 generated statements differ from MySQL, most where MySQL contradicts itself or depends on its plan; in the others a type, a warning, an error for no rows or an edge value differs, usually with a parameter of an unusual type, so add a `CAST` to such parameters.

Suspected by a model that read the journal, and confirmed.

| Seeds | Differences in 100,000 | Fixed or refused |
|---|---|---|
| 20000-20199 | 12 | Parameters in `COUNT`, `MIN` and `MAX`; the collation of `FIELD(?, column)`; a malformed date parameter as a `CASE` result; `YEAR()` beside a `SMALLINT` |
| 30000-30199 | 4 | A `TIME` `BETWEEN` text and bytes; the warning of `INTERVAL '' SECOND`; `NULLIF(YEAR()) DIV` |
| 40000-40199 | 7 | `TIMEDIFF(?, ?)` expects strings, so other values retype all parameters; string parameters of `MIN` and `MAX` beside a number; `ABS(?)` beside bytes; malformed text that MySQL wraps around; a constant grouping key |
| 50000-50799 | 6.5 | The digits up to which `FLOOR` and `CEILING` are integers; a date with `T` assigned to a `TIME`; `NULLIF(?, time_column)` with a date; the warning of `'' DIV`; and from later seeds `CAST` of a `TIME` parameter to `DOUBLE` |
| 60000-60999 | 5.2 | The fractional digits of a time parameter in `CAST(? AS CHAR)` |

The third and fourth ranges ran on one build, and the last after their fixes. `ValuesIT` has the fixed cases. Most others are defects of MySQL (`MySqlDefectIT`), above all `IN` with 2^63, or depend
on its plan. These remain:

| Statement | Difference | In `OpenDifferenceIT` |
|---|---|---|
| A date compared with a constant that is none, with no rows | No rows. MySQL gives error 1525, and with rows cellgate gives 1235 | Yes |
| `? <> _binary''` with a `DECIMAL` | MySQL has a warning | Yes |
| `ABS(?) & ?` | The description of the second parameter | Yes |
| Seeds 60039, 60231, 50706 | Text or bytes; `DECIMAL` or integer | No |
| Seeds 60384, 60892 | The digits of `TIME(?)` of a date; a `TIME` parameter among dates in `CASE` | No |
| Seeds 50855, 60772 | A grouped quotient of parameters has 9 digits, not 30 | No |
| Seeds 60129, 60932 | An error or warning of a constant that no row evaluates | No |
| Seeds 60199, 60801 | Other rows. The first looks like MySQL's `BETWEEN 'a' AND 'a '`; the second was not analysed | No |

**Failed attempt.** Giving the second parameter of `ABS(?) & ?` MySQL's type, `DOUBLE`, made cellgate refuse a statement that worked.

No finite run can end this suspicion. Mixed types are still generated only one operation deep.
