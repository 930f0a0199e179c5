# R14: At READ COMMITTED, a locking statement of several batches sees half of a transaction

Verdict: fixed. Test: `StatementCutScenarioTest`

Found by model testers of the promises and of constraints. `UPDATE`, `DELETE` and `FOR UPDATE` through a global index or a join saw some rows of one `INSERT` and not the others.
The test also showed it for a `DELETE` with a cascade, and for `INSERT ... SELECT ... FOR UPDATE`.
A lead from reading, `INSERT IGNORE` of several pages beside a transaction that inserts their parents, was wrong: an absent parent returns a continuation, which already locked ranges. The test keeps that case.

**Cause.** The first batch locked only the rows that matched. A later batch moved the cut, and nothing checked the keys that the first had passed. [N22](N22-read-committed-update-sees-half.md)'s fix locked ranges only after a continuation.

**Fix.** `Footprints` says whether a later batch can read rows that decide the result. Such a statement locks ranges from its first batch until it ends. Writes to locked keys, constraint checks that can only fail the statement, and a lookup of one unique key do not count.
Ranges had three side effects, which `StatementCutIT` now excludes: a row that was read by key stayed locked although it did not match, `SKIP LOCKED` locked all that it scanned, and the cut did not cover a lock's previous holder.
Nodes of version 7 have those, so the fix starts with cluster version 8.

Rejected by reading: validating the passed keys and repeating the statement. It cannot repeat one that has sent rows, and starves beside steady writers.

**Cost.** Until such a statement ends, it blocks writers of the keys that it has scanned, and can deadlock with them where InnoDB does not. In a transaction, its response waits a round trip for the release of the ranges.
On a busy shard, a page under ranges can run twice, because each new lock raises the cut to the shard's last commit. None of this was timed.
