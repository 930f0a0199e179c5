# R159: CONVERT_TZ of a literal has six fractional digits outside the select list

Verdict: fixed. Test: `framework_functions.txt`

Found by a model tester of clients. An `INSERT` stored `02:11:12.000000` in a text column, where MySQL stores `02:11:12`.

**Cause.** The result's digits come from the literal, which the plan cache had turned into a parameter.

**Fix.** `LiteralSelector` keeps the literals of `CONVERT_TZ`, as it does those of `UNIX_TIMESTAMP`, the only other caller of `getTextScale`.

**Cost.** One plan for each such literal.
