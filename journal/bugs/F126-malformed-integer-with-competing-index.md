# F126: Malformed text for an integer finds other rows than in MySQL when indexes compete

Verdict: fixed. Test: `ValuesIT.malformedIntegerIsRefusedIfRowsDependOnIndexChoice`

Found by a model tester of the fix of F104, which caused it. `author = ? AND id IN (2, 3, 4)` with `1.9.3` found author 2, and MySQL no row.
A reused `UPDATE` or `DELETE` with `1e999999-...` after other UUIDs succeeded, where MySQL gives 1292; `values.txt` has that form.

**Cause.** MySQL rounds such text only in a lookup of that column's index, and `IntegerLookups` assumed that it chooses this index.
MySQL also ignores the text after an overflowing prefix only for an integer parameter, not for the `DECIMAL` that an earlier overflow leaves, and not after a parameter that does not fit.

**Fix.** A `SELECT` follows MySQL's plan only if constants give a unique key, or if the lookup is the only condition on indexed columns. Any other comparison with an indexed column is error 1235
if the text's rounded prefix differs from its leading digits. `ParameterSignature` keeps overflowing text malformed where MySQL does.

Of 12,441 generated cases on real processes, which are 429 statements with 29 sequences of values each:

| Compared with MySQL 8.4 | Before | After |
|---|---|---|
| Equal | 10,542 | 10,722 |
| Other rows or values | 323 | 11 |
| Success where MySQL fails | 394 | 6 |
| Only a warning differs | 427 | 50 |
| Error 1235 | 711 | 1,552 |
| Another error that MySQL does not give | 44 | 100 |

No case that ends with a well-formed number changed. The joins of the set crossed shards and were refused, so it says nothing about joins. The 11 and the 6 differed before too:
`n = ? + 0` with a fraction (W9), the fractional zeros of the largest `DECIMAL` (F104), and writes with `BETWEEN` that match no row (W8).

**Failed attempt.** A model of competing indexes lowered the differences of another set from 123 to 72, but 32 writes that MySQL accepts got 1292. The likely cause is that the router binds again when it repeats a statement,
and then saw the `DECIMAL` type of its own first binding. `ParameterHistory` now stores the saturated number in the parameters.

**Cost.** 526 cases that were equal are refused. `tenant = 0 AND (id = ? OR uuid = ?)` with an indexed `tenant` is refused for UUIDs such as `3e2f9c1a-...`; `id = ? OR uuid = ?` alone is refused in an inner join, or if `uuid` is only a non-leading index column ([F149](F149-refusals-of-statements-that-agreed.md)).
56 writes with an overflowing prefix newly get 1292 where MySQL matches no row.
