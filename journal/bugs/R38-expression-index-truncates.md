# R38: An expression index truncates long values

Verdict: partly fixed. Test: `LongKeyExpressionTest`; expected to fail: `rowThatAnIndexBuildAcceptedCanBeInsertedAgain`

Found by a model tester of schemas. With `UNIQUE ((LOWER(url)))`, `INSERT IGNORE` stored a URL of over 768 characters that no lookup found, and skipped a distinct one.

**Cause.** The hidden column converted its value like any other, which truncates under `IGNORE`, and cuts trailing spaces always. The seek used the whole operand.

**Fix.** The report offered two fixes, and both are needed. A write refuses to truncate that value, in every mode, with 1406. A seek treats the column as a prefix, which finds the rows that 7db1afcd stored.
The refusal is not in the conversion itself: a row that is older than its index computes the value when it is read, and one with excess spaces could then not have been deleted.

**Left.** Building a unique index cuts excess trailing spaces, so two values that differ only in those fail it with 1062. Any index build accepts such a row, which an `INSERT` refuses with 1406, so the table's dump does not load.

**Cost.** `<` and `>` on such an index also read the entries that equal the bound.
