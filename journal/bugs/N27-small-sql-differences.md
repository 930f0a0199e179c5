# N27: Seven statements differ from MySQL

Verdict: fixed. Test: `ValuesIT.cellgateGivesTheExpectedValues`, `ValuesIT.exactParameterKeepsItsDigitsAfterAnExecutionWithDoubles`

Found by a model tester of SQL. The worst was a `DELETE ... LIKE '%💩%'` that removed every row with any emoji.

| Statement | Cause | Fix |
|---|---|---|
| `LIKE` in `utf8mb4_unicode_ci` | It compared weights, and all supplementary characters have one | It compares their code points |
| `ORDER BY TRUE` | `TRUE` was the literal 1, and so a position | It is a literal of its own kind |
| An upsert into a copied or truncated table | Only `CREATE TABLE` sorted the unique keys | Every empty copy does |
| An exact parameter after an execution with `DOUBLE`s (two cases) | It was rounded to the remembered type | A value of over 15 digits restores the derived types |
| A quotient assigned to a string | It had the digits of its type | It has those of its value. A number from fractional seconds is refused |
| `DEFAULT` for a column without one | Planning raised the error | The row does, so `IGNORE` adjusts it |

**Wrong guess.** That MySQL is exact for `id IN (?, ?)` after `DOUBLE`s. With another plan it returned both neighbours of 2^53, and for `id = ?` the wrong
one. cellgate now gives what MySQL gives for a newly prepared statement, so that test does not run on MySQL.

**Cost.** `1 / 3` no longer fits a `VARCHAR(9)`, as in MySQL.
