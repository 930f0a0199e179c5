# X: Computed values, small payloads and login data end a router

Verdict: fixed. Test: `RouterLimitsIT.concurrentLargeValuesAreComputedOrRefused`, `smallHeapLowersTheConnectionLimit`, `ValueBudgetTest`, `RetainedPayloadTest`, `CatalogRefreshTest.generationsShareUnchangedTables`

Found by a model, from the worst cases of the [allocations](../router-allocations.md) that had no budget. Each was tried on a real router with four threads.

| Each connection | Heap | b7c6b2fb | Now |
|---|---|---|---|
| One of 32 computes six strings of 15 million characters | 448 MiB | Out of memory | 9002, or the statement's own error |
| One of 8 compares two strings of 15 million U+FDFA, whose keys have 16 bytes for a character | 2 GiB | Out of memory | 9002 or 3170 |
| Waits for a lock with a command of 16 KB | 448 MiB | Out of memory at 8,784 | 2,742 wait, 8,419 get 9002, and the rest 1040 |
| Logs in with a `_client_name` of 16 KB | 448 MiB | Out of memory at 11,446 | 1040 after 11,161 |
| Has no rights, and selects a database with a name of 0.85 MB | 448 MiB | Out of memory at 164; at 177 with 2 GiB and 3.9 MB | 1059 |

**Cause.** Each had a bound for a connection or a thread, and nothing added them up. Collation keys, the client's name and the database's name were not on the list.

**Fix.** Values, keys and small payloads are charged to query memory. The uncharged step of that memory, and the limit on connections, follow the heap.
Only two flags remain of the client's name, and the database's name has the usual limit. Generations of the catalog share their unchanged tables, so 16 long snapshots are not 16 copies.

Counting a key's expansion against the 96 MiB of a step was tried first. It refused, at any heap, a comparison that had worked.

**Cost.** A heap under 800 MiB takes fewer than 20,000 connections, and one under 288 MiB computes less than 96 MiB in a step. The comparison above needs a heap of over 2 GiB, where one such statement alone had fit 1 GiB.
With a small heap, statements from about 500 bytes take the lock of query memory, and get 9002 when it is full.

**What remains.** A value is counted in characters, which can take two bytes each. A [later fix](X-nodes-collation-keys.md) limits keys on nodes too, and compares without them.
