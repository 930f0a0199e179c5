# R60: A schema job on costly rows stops every shard

Verdict: fixed. Test: `ProgramBoundsTest`

Found by a model tester of schema changes. `ADD CHECK` with a regular expression, `MODIFY ... NOT NULL` on 1,000 columns, or eight chained generated columns made every primary lose its lease, also after a restart.

**Cause.** A job checked 1,024 rows in one task, whatever they cost: the catalog's programs had no `ValueBudget`. Mapping a row to the new definition was quadratic in its columns.
A generated column that a row does not store was computed at each reference, which is exponential in a chain.

**Fix.** Every catalog program has a value budget. The listing of keys ends its page on it, and always lists one key, since an empty list means the table's end.
The programs that index rows and check parents return a continuation, and `IndexBackfill` goes on from there. The mapping is linear and counts as steps. `ComputedValues` keeps a row's generated values.

A router of version 7 ignores those continuations, and would leave the index incomplete. Until version 8 is active, a batch therefore runs whole, and fails the job with 3170 at the budget's hard limit.

**Cost.** A job on costly rows takes more round trips. A single row beyond the value budget fails it with 3170, as it would fail a write.
