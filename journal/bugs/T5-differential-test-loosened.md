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
a substituted date, a `REPLACE` that a temporary table cuts, and `SECOND(?)`. It lacks `MD5` and `SHA1` of `GREATEST`, a parameter in `COUNT` beside a `DISTINCT` aggregate, two
parameters in a grouped `AVG`, the warnings of row comparisons and of counts that no row evaluates, and unsigned overflow of `DIV` in a filter.

**What stays.** Trailing zeros are ignored in sorted and grouped results, where MySQL's depend on its plan. The limit of 10% refusals is unchanged; CI's seeds have 9.8%.
