# T5: The differential test gained exclusions after each failing run

Verdict: fixed. Test: `DifferentialIT`, `MySqlDefectIT`

Found by a model that read the test's history. CI ran 12 seeds that agreed while the documented 200 failed, and nothing checked the exclusions.

| Before | Now |
|---|---|
| 12 seeds in CI | 64, and the documented 200 agree |
| Parameter descriptions, nullability and lengths were ignored | Numeric parameters and nullability are compared, and each value must fit its column's length. On 8202c94, 2,241 of 6,000 statements fail this comparison |
| No warnings were compared if an operand was NULL, or if MySQL could raise them at `PREPARE` | They are. In the second case cellgate may have more, but never fewer |
| NULLs in rows, and mixed types for an `ENUM`, were left out since the time of MariaDB | They are generated |
| Exclusions rested on a comment | `MySqlDefectIT` shows most on MySQL itself, and checks cellgate's result |

**New exclusions.** The stricter test met more defects of MySQL. `MySqlDefectIT` has a row comparison after a `LEFT JOIN`, -1 in a list with 2^64 - 1, a join on a fraction,
a substituted date, a `REPLACE` that a temporary table cuts, and `SECOND(?)`.

**What stays.** Trailing zeros are ignored in sorted and grouped results, where MySQL's depend on its plan. The limit of 10% refusals is unchanged; CI's seeds have 9.8%.

**A second model checked this**, and found exclusions with no test. It removed them and ran seeds 0 to 399, in which 128 of 199,916 statements differed, and reduced those:

| Exclusion | Outcome |
|---|---|
| `LIMIT 1` in an `UPDATE` of ids | Deleted, since W11 is fixed. 120 seeds of `WriteDifferentialIT` agree |
| `MD5` and `SHA1`; `COUNT` and `SUM` of a parameter beside `DISTINCT`; parameters in a grouped `AVG`; a date literal in `COALESCE`; unsigned overflow in a filter; an upsert of NULL over NULL | MySQL contradicts itself. `MySqlDefectIT` has them now |
| `NULLIF` of dates and times | Mostly the same. It also hid [a wrong result](X-sql-nullif-as-number-in-another-collation.md), which is fixed |
| Warnings of row comparisons and of counts that no row evaluates; the type of a sum with `MAX(?)`; `NULLIF` of a date parameter; the error for a JSON function's NULL in a `NOT NULL` column | Closed in [W8](W8-more-differences.md), with cases in `differences.txt` |
| `CONCAT_WS` of a date literal; a parameter added to `YEAR()` in a grouped `AVG` | Still excluded with no test: the minimal statements that were tried agree |
| Trailing zeros; warnings of `IF`, `CASE` and similar conditions | Not tried |

**Seeds 9000 to 9199** ran once more on 6111d371, without the exclusion of `CONCAT_WS`. Nine of 100,000 statements differed:

| Seeds | Outcome |
|---|---|
| 9000, 9089, 9157 | A bug: [R204](R204-parameter-beside-json-in-arithmetic.md) |
| 9053 | The defect behind the exclusion of `CONCAT_WS`. It shows only from the second row on. `MySqlDefectIT` has it now |
| 9122 | Probably MySQL's `IN` with a fraction, which takes -2^63 for 2^63; `MySqlDefectIT` has that now. The generated rows were not read |
| 9199 | MySQL's listed defect of `BETWEEN` with bounds that are equal in the connection's collation |
| 9066, 9175, 9181 | Differences that the manual lists: a warning of `CAST`, the type of a `COALESCE`, and `NULLIF(1.0, bigint)` |

`INTERSECT` in subqueries stays excluded for the defect that `MySqlDefectIT` shows. Deeper mixing of types was not tried.
