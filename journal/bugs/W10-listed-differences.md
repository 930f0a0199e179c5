# W10: The manual lists differences from MySQL

Verdict: fixed. Test: `RowNumberTest`, `ValuesIT.cellgateGivesTheExpectedValues` (the `describe` lines), `MySqlDefectIT`

Found by a model that read the manual. Two were faults, and are fixed. In the others cellgate's result is right.

| Difference | Outcome |
|---|---|
| Widths and nullability of computed columns | Fixed: they follow MySQL's rules. The differential test compares nullability, and checks that each value fits its length |
| "at row" counted one shard's matching rows | Fixed: it counts examined rows. Where no shard knows the rank, the message names no row |
| `d < -0.05`, `TIME IN (.., NULL)` | MySQL gives cellgate's result for an equivalent statement (`MySqlDefectIT`) |
| `ON DUPLICATE KEY UPDATE id = id` succeeds | Open in [W9](W9-mysql-contradicts-itself.md). MySQL stores the same rows for `k = k`. Its 1869 guards against one id for two rows, which cellgate checks directly. Copying the error would be harmful, since clients retry 1869 |
| Last digits of `SUM` and `AVG` of `DOUBLE` | MySQL's depend on the order in which it reads rows. cellgate's are those of the exact sum |
| `MIN` and `MAX` of an `ENUM`, aggregated quotients, `IF(c, 1, 2.50)` | MySQL's result depends on its plan, and cellgate gives one of those results. No single result agrees with all plans |

**Cost.** A page of an `UPDATE` carries one more number.
