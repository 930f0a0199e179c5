# W8: Each new range of seeds finds more differences from MySQL

Verdict: fixed. Test: `DocumentedDifferenceIT.bothServersGiveTheRecordedOutcomes`

As first reported: about 4 of 100,000 generated statements differ from MySQL, most where MySQL contradicts itself or depends on its plan; in the others a type, a warning, an error for no rows or an edge value differs, usually with a parameter of an unusual type, so add a `CAST` to such parameters. The last bit of `POW`, `EXP` and logarithms can differ too.

Suspected by a model that read the journal, and confirmed.

| Seeds | Differences in 100,000 | Fixed or refused |
|---|---|---|
| 20000-20199 | 12 | Parameters in `COUNT`, `MIN` and `MAX`; the collation of `FIELD(?, column)`; a malformed date parameter as a `CASE` result; `YEAR()` beside a `SMALLINT` |
| 30000-30199 | 4 | A `TIME` `BETWEEN` text and bytes; the warning of `INTERVAL '' SECOND`; `NULLIF(YEAR()) DIV` |
| 40000-40199 | 7 | `TIMEDIFF(?, ?)` expects strings, so other values retype all parameters; string parameters of `MIN` and `MAX` beside a number; `ABS(?)` beside bytes; malformed text that MySQL wraps around; a constant grouping key |
| 50000-50799 | 6.5 | The digits up to which `FLOOR` and `CEILING` are integers; a date with `T` assigned to a `TIME`; `NULLIF(?, time_column)` with a date; the warning of `'' DIV`; and from later seeds `CAST` of a `TIME` parameter to `DOUBLE` |
| 60000-60999 | 5.2 | The fractional digits of a time parameter in `CAST(? AS CHAR)` |
| 70000-70999 | 4.8, and 4.2 after the fixes | [Eight forms](X-sql-values-of-seeds.md), some from the earlier ranges |
| 80000-80599 | 2 | None. The release before those fixes also differs in each of the six seeds |
| 90000-90199 | 7 | None. Each is of a kind below, or of W9 |

The third and fourth ranges ran on one build, and the fifth after their fixes. `ValuesIT` has the fixed cases. Most others are defects of MySQL (`MySqlDefectIT`), above all `IN` with 2^63, or depend
on its plan. For example:

| Seeds | MySQL's other result for an equivalent statement or plan |
|---|---|
| 60801, 80319 | A range of the primary key rounds a parameter's fractional seconds, and so returns other rows than `SUM` of the condition counts |
| 60199 | `v = 'é' AND v = 'e'` compares the constants in the connection's collation |
| 60039 | `INSTR` of bytes makes `CONCAT` binary, unless 0 is added |
| 60772, 70300 | An average has 9 or 30 digits, depending on whether an index orders the groups. In the test only cellgate has secondary indexes |
| 60932 | Only a lookup in the primary key warns |
| 70347 | A string parameter beside a number is read as latin1 |
| 70954 | A computed `TIME` is rounded to the column's digits, and a literal is not |

These remained, each as an expected failure. Some come from about 16,000 statements that paired functions and assignments with each kind of parameter.

| Statement | Difference | Why it stays |
|---|---|---|
| A date compared with a constant that is none; `AVG(DISTINCT)` of a constant that overflows (60129) | MySQL fails although no row evaluates it | No value is wrong, and MySQL evaluates only some constants in advance |
| `COLLATE` or `JSON_UNQUOTE` of a binary parameter | MySQL fails | The result is that of the same text |
| `POW`, `EXP`, `LN`, `LOG10` | The last bit, for 498, 506, 259 and 88 of 5,000 random arguments | MySQL's comes from its C library. Java's `Math` differed for 3, 13, 2 and 477, but depends on the platform, so shards could disagree on a grouping key |
| Quotients beside a `DISTINCT` aggregate in an inner join | MySQL can round each | It depends on the join order, and cellgate's sum is the more exact |
| A parameter beside `YEAR()` in a choice (50706, 70503); `NULLIF` of a whole `DECIMAL` and a `BIGINT` column (80304) | The type | The numbers are equal |
| `CAST(IF(c, time_column, ?) AS SIGNED)` with text that is no time; `n BETWEEN ? AND 2.7` with `2.5x`; `CAST(IF(c, n / 3, 'text') AS DOUBLE)` | MySQL reads the time as a number, the fraction of the parameter, and all digits of the quotient | Found beside [F104](F104-uuid-beside-integer-refused.md) and [F112](F112-cast-of-case-reads-text.md); no fix was tried |
| A write that matches no row, with malformed text as a bound of `BETWEEN`, in `IN` or in arithmetic | Only one of the two gives 1292 | Nothing is stored. Found beside [F126](F126-malformed-integer-with-competing-index.md) |
| `ABS(?) & ?` | The description of the second parameter | See below |
| Empty text beside a `DECIMAL`; malformed text in `&` or `CAST`; -2^63 as a `DOUBLE` position | A warning | The values are equal |
| `' 2'` assigned to an `ENUM`; invalid JSON through `IFNULL` | Error 1265, not success; 3140, not 3141 | Nothing is stored |

Seed 80211 is MySQL's missing warning for exactly two unparsed bytes, which `Outcome` describes.

**Failed attempt.** Giving the second parameter of `ABS(?) & ?` MySQL's type, `DOUBLE`, made cellgate refuse a statement that worked.

No finite run can end this suspicion. Mixed types are still generated only one operation deep.

[T5](T5-differential-test-loosened.md) lists five more differences, in forms that the generator excludes.

## Resolution

| Form | Outcome |
|---|---|
| `CAST(IF(c, n / 3, 'text') AS DOUBLE)`, and the same with a `FLOAT`; quotients beside `DISTINCT`, grouped by two tables; `NULLIF(?, datetime)` | MySQL's value, in `values.txt` |
| `n BETWEEN ? AND 2.7` with `2.5x` | Error 1235 |
| `CAST(IF(c, time_column, ?) AS SIGNED)` | Was already error 1235. Its expected failure accepted any other outcome, and so had hidden that |
| The last bit of `EXP` and `POW`; differences in only a type, a warning or an error | Stated in the manual. `differences.txt` records the outcome on both servers, so a change on either fails |

This closes the known forms. New seeds can still find others.
