# W9: Results that differ from MySQL 8.4.2 are taken for its defects

Verdict: fixed. Test: `MySqlDefectIT.cellgateGivesTheResultOfTheEquivalentStatement`

As first reported: `CAST(? AS TIME)`, `TIME(?)`, `HOUR(?)` and `SECOND(?)` read a string such as `10:11:12` as a time, where MySQL reads a date and gives 0; `JSON_VALID(?)` gives 0 and `ON DUPLICATE KEY UPDATE id = id` succeeds, where MySQL fails. Whether a `TIME` column equals a string variable in another format, such as `10:00`, depends on the plan, not always as in MySQL; so does whether `n = ? + 0` with the string `2.5` finds 3. Do not rely on MySQL's results in these forms, and `CAST` such a variable.

Found by a model that read the exclusions of the differential test. Nothing showed that cellgate's results were the right ones.

`mysql-defects.txt` pairs such statements with equivalent ones. `MySqlDefectIT` requires that MySQL gives two different results for each pair, and that cellgate gives MySQL's result for the plainer
statement. So cellgate could only agree with one of the two.

A second model did not accept 9 of the first 21 pairs. Which ones was not recorded, so all were judged again: both sides must have the same operands and parameters, and be equal by the definition of SQL.

| Pairs | Outcome |
|---|---|
| Three with parameters in aggregates or a row `IN`; `SHA2(GREATEST(..))`; a rounded `CAST`; `DISTINCT` | They compared a parameter or column with a literal, or had an empty result. Rewritten, and MySQL still gives two results |
| Nine others | Kept. MySQL 9.6 gives cellgate's result for `d < -0.05` and `TIME IN (.., NULL)` |
| `CAST(? AS TIME)`, `HOUR(?)`, `SECOND(?)`, `JSON_VALID(?)`, and two for `id = id` | No contradiction: a parameter is no literal, and `id` is not `k`. They became expected failures. An expected failure accepts any other result, as a model tester noted, so the pairs stay in the file to check the manual's results |

## Why those are neither copied nor refused

The manual promises cellgate's results for them, and recommends `CAST(? AS TIME)`. MySQL 8.4.2 gives 00:00:00 for `10:11:12` and the right time for `10:13:12`; 9.6 gives `NULL` for the first.
Copying that would make working programs store wrong times, and a refusal would fail them for the times that also are dates. An error would leave `JSON_VALID(?)` no way to return 0. Clients retry 1869, which would never end.

## Other exclusions

| Excluded form | Result |
|---|---|
| `NULLIF('12:30', time_column)`, which is 856845975552 in MySQL | Refused with 1235 |
| `CHAR` digits assigned to an `ENUM` | Both servers agree. The exclusion dated from the comparison with MariaDB, and is deleted |
| Grouped `SUM(?)`; `CONCAT_WS` and `COALESCE` of a date literal | `SUM(?)` and `COALESCE` have pairs ([T5](T5-differential-test-loosened.md)). `CONCAT_WS` agreed in the minimal statements that were tried, and stays excluded with no pair |
| A tester's lead: quoted numbers of 16 digits in `IN` and `CASE` | MySQL rounds them there, but not in `=`. Three pairs. `BETWEEN` agreed |

## Second review

| Form | Outcome |
|---|---|
| `CAST(? AS TIME)`, `HOUR(?)`, `SECOND(?)`, `JSON_VALID(?)` | MySQL does contradict itself: with the same parameter inside `CONCAT(?)`, it gives cellgate's result. `mysql-defects.txt` has these pairs, and the expected failures stay |
| `id = id` | No pair: `id = id + 0` fails too. MySQL succeeds if an earlier statement inserted the row |
| `NOT t <> @v`, `t = @v OR @v IS NULL` | Open, each with an expected failure. A fix broke more statements than it repaired ([F105](F105-time-variable-under-or.md)) |
| `id >= ?`, `id <> ?`, `id <=> ?`, or `id = ?` in the `ON` of a `LEFT JOIN`, with `2.5x` | Refused. MySQL reads 3 with an index and 2 without ([F126](F126-malformed-integer-with-competing-index.md)) |
| `n = ? + 0` with the string `2.5` | Open, with an expected failure. MySQL finds 3 in an index that is not unique, and otherwise no row, as cellgate does |
| `t = @v AND id > 0`, `t = @v OR t = @v` | Open, each with an expected failure. MySQL's rows follow its choice of an index, as `IGNORE INDEX` shows, so only its optimizer could reproduce them all. A refusal would fail the statements of [F73](F73-indexed-time-beside-variable.md) |

## Resolution

Where MySQL's result depends on its plan, each result that it gives is right.

| Form | Outcome |
|---|---|
| The six forms of a `TIME` beside a variable; `n = ? + 0`; `LEFT JOIN ... AND line = ?` with `2.5` | `mysql-plans.txt` shows MySQL giving cellgate's rows for the same statement with `IGNORE INDEX` or `NO_RANGE_OPTIMIZATION`. A refusal was rejected, since it would fail F73's statements |
| `id = id` | Error 1869, as in MySQL (`values.txt`) |
| `CAST(? AS TIME)`, `HOUR(?)`, `SECOND(?)`, `JSON_VALID(?)` | Stated in the manual. MySQL gives cellgate's result for `CONCAT(?)` (`mysql-defects.txt`) |
