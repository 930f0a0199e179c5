# F104: `WHERE id = ? OR uuid = ?` is refused for 6% of UUIDs

Verdict: fixed. Test: `ValuesIT.cellgateGivesTheExpectedValues`

Found by a model tester of [those fixes](X-sql-values-of-seeds.md): a server-side prepared statement got 1235 for 119 of 2,000 random UUIDs. b7c6b2fb refused none, but `id = ?` with `2.5 inch disk` returned row 2, and MySQL no row.

**Cause.** A difference in `? / 3` was refused for every operator. MySQL reads malformed text for an integer parameter in four ways.

| Context | MySQL's value | Fix |
|---|---|---|
| A prefix of over 81 integer digits, as in `550e8400-...`, outside a `CAST` | The largest `DECIMAL`, with no warning. b7c6b2fb matched id 550 | `ParameterSignature` |
| An index lookup | The rounded prefix. The rows of a unique key or of ranges must also equal the leading digits | `IntegerLookups` |
| `/` | The prefix with its fraction and exponent | `ArithmeticBinder` |
| Other integer operators | The leading digits | The refusal is deleted |

Of 1,500 lookups with such text, 1,491 equal MySQL, and 631 did in b7c6b2fb. Both refuse the other 9, which have a negative value for an unsigned column.

**Wrong guess.** Undoing the refusal seemed enough for the `OR` form. The reproduction had no id that equalled a UUID's leading digits, and no index on `uuid`.

**Cost.** The lookups follow MySQL's usual plan. Ranges, `<=>` and the `ON` of a `LEFT JOIN` are refused since F126. `BETWEEN` with a decimal bound (W8) again has the result of b7c6b2fb.
Arithmetic on the largest `DECIMAL` can be error 1690, or have other fractional digits than in MySQL. Programs have the new operator `INTEGER_KEY`, in protocol 5.
