# R192: A dump's load commits a cascade into another table with its next part

Verdict: fixed. Tests: `TableLoadTest.cascadeIsRefusedAfterAPart`, `rollbackUndoesACascadeThatPrecedesFurtherInserts`

Found by a model tester that read the fix of [F60](F60-dump-without-autocommit-does-not-restore.md), which caused it. A loading connection turned `foreign_key_checks` on, deleted a parent row, turned it off and inserted again. After `ROLLBACK` the child row stayed deleted. No dump program sends this.

**Cause.** A part commits the whole session, and a rollback can only empty the locked table.

**Fix.** Once a foreign key has reached another table, the transaction is not divided. If it already has parts, that statement gets 1235.

**Cost.** In such a transaction, a mere check of a parent row has the same effect.
