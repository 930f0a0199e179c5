# R145: A default read returns a row that a repeated write has removed

Verdict: fixed. Test: `DefaultReadIT.readOmitsRowThatARepeatedWriteHasRemoved`, `readIncludesRowThatARepeatedInsertHasSkipped`

Found by a model tester of the fix of R136, which missed it; 7db1afcd has it too. Two routers acknowledged the same `REPLACE` of a parent whose child has `ON DELETE CASCADE` and a global unique index.
With 300 ms of lag, the second router returned the deleted child in 5 of 12 reads.

**Cause.** A router's reads include the last commit of each key that its statements have read. A statement does not read a key that only stored data names, once an earlier commit has removed that data.
`SkippedShards` listed the plans of that kind, and missed some in R33, R127 and R136.

**Fix.** It now lists the plans that read every key that they could change, in an exhaustive switch. All others raise the router's reads of all keys. That rule predicted nine more cases, which were run on real processes before the fix:

| Statement on the second router | Stale reads of 6 |
|---|---|
| `REPLACE` that had deleted another row by a global unique key, or by a local one | 3 and 3 |
| `UPDATE` of the primary key by a global unique key, or by a local one | 3 and 5 |
| Upsert that changes the primary key, by a global unique key or by a local one | 0 and 5 |
| `DELETE` by a local unique key | 5 |
| `INSERT ... SELECT ... WHERE NOT EXISTS` at `READ COMMITTED` | 5 |
| `DELETE` of a parent whose child the first router had deleted | 2 |

**Rejected by reading.** Raising all reads to each version that a locking statement observes needs no list of plans. But a hot row would then delay every read of its routers.

**Cost.** After each such statement, all default reads of its router wait for its position. That now includes every `INSERT ... SELECT`, and every `DELETE` from a referenced table. It was not measured.
