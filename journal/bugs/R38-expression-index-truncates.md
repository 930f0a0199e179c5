# R38: An expression index truncates long values

Verdict: fixed. Test: `LongKeyExpressionTest`

Found by a model tester of schemas. With `UNIQUE ((LOWER(url)))`, `INSERT IGNORE` stored a URL of over 768 characters that no lookup found, and skipped a distinct one.

**Cause.** The hidden column converted its value like any other, which truncates under `IGNORE`, and cuts trailing spaces always. The seek used the whole operand.

**Fix.** The report offered two fixes, and both are needed. A write refuses to truncate that value, in every mode, with 1406. A seek treats the column as a prefix, which finds the rows that 7db1afcd stored.
The refusal is not in the conversion itself: a row that is older than its index computes the value when it is read, and one with excess spaces could then not have been deleted.

**The dump.** An index build accepted a value that was too long only by trailing spaces, which an `INSERT` refused, so the table's dump did not load.
Now a write accepts it too unless a unique key has the expression, and a unique key's job refuses it with 1406. Refusing every build would not have helped tables that already have such a row.
The first attempt asked the job's target for its established unique keys, which do not include the new one.

A table and index that real 7db1afcd processes had stored were upgraded, dumped and loaded. A value that 7db1afcd stored and that an `INSERT` now refuses must still be shortened before the dump.

**Cost.** `<` and `>` on such an index also read the entries that equal the bound.
