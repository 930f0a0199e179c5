# R48: DROP c, ADD c removes the prefix length from a unique key

Verdict: fixed. Tests: `replaced_columns.txt`, `RandomAlterationIT`

Found by a model tester of reports. Two values with one prefix were both stored afterwards.

**Cause.** `IndexMapping` gave the key to the namesake, but `KeyPartColumns` dropped the hidden prefix column.

**Fix.** Both use `ColumnSuccessors.findSuccessorInIndex`; see [R25](R25-replaced-column-changes-generated-values.md).

The first generator of `RandomAlterationIT` gave the namesake any type, and 16 of 60 seeds differed. MySQL keeps the key part's length in bytes, so an index on an `INT` becomes a prefix of 4 characters on a `VARCHAR`, and most other types get 1089.
That was not copied. `differences.txt` records it, and the generator keeps the type. 100 seeds then agreed.

**Cost.** None.
