# R89: With a global index, statements lock and wait for rows that they do not select

Verdict: partly fixed. Test: `LockScopeScenarioTest`

Found by a model tester of constraints. After `LIMIT 1 FOR UPDATE` through a global index, `SKIP LOCKED` found 16 of 19 free rows. An `UPDATE` through it blocked the deletion of rows that did not match.
An `UPDATE` of a unique column without an index waited for such rows.

**Cause.** Nothing released the entries that a lookup had locked, and the release of surplus rows was skipped after a lookup. Updates that the router reads first had no semi-consistent read.

**Fix.** Since [R16](R16-serializable-limit-releases-shared-locks.md), the release of rows is safe after a lookup. `LookupLocks` also releases entries: those beyond a limit, and at `READ COMMITTED` all unused ones.
In a transaction at that level, an `UPDATE` with a filter beside its lookup first collects its keys, so that the router knows them. An unsorted `UPDATE` of the table reads semi-consistently in every plan.

Keeping no entry locked was rejected by reading: a worker that deletes its job would deadlock with the next lookup, which waits for that row.

**Open.** Unused entries stay locked after a join, subquery, sort or aggregate, after 1,024 used rows, and after a write that searches for children, which needs the lookup's ranges until it ends.
So does the entry of a unique key in an `UPDATE` whose other conditions fail. Test: `LockScopeScenarioTest.sortThroughAGlobalIndexKeepsOnlyMatchingRows`

**Cost.** One round trip for the release, and one more for such an `UPDATE`. Nodes of 7db1afcd keep the entries locked.

**Attempt.** [`release-all-entries.patch`](../alternatives/release-all-entries.patch) releases all entries of a sorted query. The expected failure then passes, but two workers that claim the same jobs deadlock when the first deletes one; the patch has that test.
Keeping only the used entries needs each sorted row to carry its index key, which changes the shard's output.
