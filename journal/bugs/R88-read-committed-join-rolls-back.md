# R88: At READ COMMITTED, a plain join gets 1213, and INSERT ... SELECT starves

Verdict: fixed. Test: `StatementCutScenarioTest`, whose queries and copies may not get 1213

Found by model testers of the promises and of constraints. A plain join rolled back 13% of its transactions beside one writer. A copy into a table with a foreign key failed in 5 to 9 of 10 statements beside 30 writes a second to its source.

**Cause.** In both, a later batch moved the cut, and the rows that an earlier one had read without locks had changed. The join had no strong cut, so its second shard took every recent write for one that may have been acknowledged.
The copy's lock on a parent raised the cut to that shard's last commit to any table.

**Fix.** A statement whose plan has later reads starts the strong round with its first batch. The locks of `EntryProgram`, which only checks constraints and writes, no longer raise the cut for their previous holders.
A plain `INSERT ... SELECT` also stops validating its source once it has read it, because no stored value depends on a later read.

**Cost.** Such a statement sends a round to all primaries, and waits for the farthest.

**Limit.** A statement that locks rows and reads others without locks still gets 1213 if the latter change before it has its locks: `UPDATE ... WHERE id IN (SELECT ...)` and `FOR UPDATE OF`.
So does an upsert, `REPLACE` or `INSERT IGNORE` from a `SELECT`, if a row that it locks has changed too. InnoDB would combine rows of two cuts there.
