# N13: PREPARE describes every parameter as a string

Verdict: fixed. Test: `ValuesIT.cellgateGivesTheExpectedValues` (the `parameters` lines), `DifferentialIT`

Found by a model tester of clients. With mysql2, an `UPDATE` changed another order and stored rounded amounts. With Connector/J, `DELETE ... WHERE id > ?`
with an id above 2^63 removed every row.

**Cause.** Drivers choose how to send a value from its parameter's description. mysql2 sends a number as a `DOUBLE` unless the parameter is an integer
(`integerHint`), and Connector/J's `setObject` sets the unsigned flag only if the parameter has it (`getTargetMysqlType`). The comparison with MySQL picked
wire types itself, and ignored the descriptions.

**Fix.** The response has the derived types. `SET` derives them too, and reads its parameters by them. The comparison now checks the type and sign of
every numeric parameter. That showed where the derivation differed from MySQL's: `LIMIT` (unsigned), `CAST(? AS UNSIGNED)` (signed), the conditions of `CASE`,
`MIN` and `MAX`, and operands such as `ABS(?) < ?`.

**What stays.** Inside some functions MySQL names another type that is not numeric, such as `JSON` or `DATE` for a string or `DATETIME`. Neither driver reads those to encode a value.

**Cost.** A prepared `SET` derives its types at each execution.
