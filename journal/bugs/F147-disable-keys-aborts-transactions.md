# F147: DISABLE KEYS and ENABLE KEYS abort other transactions

Verdict: fixed. Test: `SharedCatalogTest.readsCatalogOfSeveralPagesAndKeepsUnchangedInstance`

Found by a model tester of the fix of [F139](F139-small-sql-differences.md), which caused it. Five loads of a data-only dump into a table with eight clients gave 25 of their transactions error 1412 or 1213, `READ ONLY` ones included.
Twelve parallel restores took 48.3 s instead of 22.0 s, in single runs on a shared machine.

**Cause.** `DdlParser` made each clause a table option, which creates a new version of the table. A dump has both clauses for each table. `SharedCatalogTest` guarded against that, and the fix had changed it.

**Fix.** Both changes are reverted. On real processes, the tester's script aborted 17 transactions before the revert and none after it.

**Cost.** A prepared statement keeps the types of its earlier parameters after these clauses, where MySQL prepares it again. The manual lists this difference, and `ParameterHistoryTest` asserts it.
