# X: Eight forms from the differential test give other values or types than MySQL

Verdict: fixed. Test: `ValuesIT.cellgateGivesTheExpectedValues`

Found by a model that reduced the seeds which W8 had left without a test, and ran seeds 70000 to 70999. `ValuesIT.formWithAnotherTypeInMySqlIsRefused` has the refusals.

| Form | cellgate, and MySQL | Cause | Fix |
|---|---|---|---|
| `NOT t <> @v` or `t = @v OR @v IS NULL` for an indexed `TIME` and `'10:00'` (W9) | No row; the row | Only a conjunct was a lookup. MySQL first eliminates `NOT` and constant alternatives | Undone by [F105](F105-time-variable-under-or.md), and open in W9 |
| `EXTRACT(HOUR FROM ?)` with `12:30:45` (70359) | `NULL`; 12 | The parameter's derived type passed the check that refuses strings | Refused |
| `? IN (document, n)` (70809) | 0; 1 | It was bound as equalities, in which a parameter is a JSON string. In a list it is a document | Refused |
| `SUM(n / 3)` beside a `DISTINCT` aggregate, grouped by the right side of a `LEFT JOIN` (50855) | 0.6667; 0.6666 | MySQL cannot sort the first table by such a key, and its temporary table rounds | Rounds too, except [for one row](F106-one-row-left-join-rounds.md) |
| `CHAR_LENGTH(TIME(?))` with a date (60384) | 8; 15 | The string function's parameter mode hid that of `TIME()` | The inner mode applies |
| A `TIME` parameter among dates and text in `CASE` (60892) | The time; a zero date | The text made the result a string, which skipped the refusal of times among dates | Refused |
| `? / 3` with `1.5x`, found by the model that reviewed the exclusions | 0.3333; 0.5000 | Malformed text was cut to its derived integer type, which MySQL does only for some operators | A division reads the fraction. The first fix caused [F104](F104-uuid-beside-integer-refused.md) |
| `FLOOR(price % ?)` (60231, 70055) | `DECIMAL`; `BIGINT` | A remainder had the most integer digits of its operands. MySQL takes the largest precision | MySQL's rule |

**Wrong guess.** The grouped quotients were taken for a rule of parameters. They also differ without one.

**Cost.** Seven more of 499,878 generated statements were refused. So is `EXTRACT(HOUR FROM ?)` with empty text, which gave MySQL's `NULL`. The new rounding is less exact, as MySQL's is.
