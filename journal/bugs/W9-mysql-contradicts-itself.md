# W9: Results that differ from MySQL 8.4.2 are taken for its defects

Verdict: breaks no promise. Test: `MySqlDefectIT`

Found by a model that read the exclusions of the differential test. Nothing showed that cellgate's results were the right ones.

`mysql-defects.txt` now pairs such statements with equivalent ones: a literal for a parameter, `OR` for `IN`, the same condition in the select list. The test requires that
MySQL gives two different results for each pair, and that cellgate gives MySQL's result for the plainer statement. So cellgate could only agree with one of the two.

| Excluded form | Result |
|---|---|
| `SHA2(GREATEST(..))`, `FIELD` in the filter of a `LEFT JOIN`, `CAST(? AS TIME)`, `HOUR(?)`, `JSON_VALID(?)`, 24:00:00 against a rounded constant, `DISTINCT` of equal strings | In the test |
| `NULLIF('12:30', time_column)`, which is 856845975552 in MySQL | Refused with 1235 |
| `CHAR` digits assigned to an `ENUM` | Both servers agree. The exclusion dated from the comparison with MariaDB, and is deleted |
| Grouped `SUM(?)`; `CONCAT_WS` and `COALESCE` of a date literal | Both agreed in the minimal statements that were tried, so the test has no pair. They stay excluded, and unproven for larger statements |

The manual now lists these forms.
