# K23: A router's catalog has no memory budget

Verdict: fixed. Test: `RouterLimitsIT.catalogStopsGrowingBeforeItFillsTheHeap`, and `RouterMemoryTest`

Known from reading, and shown by a model on real processes. Each table with an `ENUM` of 20,000 members took 90 KB in the catalog and 1 MB of every router's heap.
At 186 tables, a router with 256 MiB needed 9 s for a `CREATE TABLE`. The limit of 4,096 such tables would take 4 GB, and a restart loads them again.

**Cause.** The catalog had limits on its objects' count and size, but none on their sum.

**Fix.** `CREATE TABLE`, also of a temporary table, `CREATE VIEW` and `ALTER TABLE` get 1235 if they grow the encoded catalog beyond 1/32 of the router's heap. Drops, accounts, locks and the steps of a running job are exempt, so a full catalog can be reduced and administered.

**Cost.** A heap of 2 GiB allows 64 MiB, which is 16 KiB for each of 4,096 tables. At the limit, an `ALTER TABLE` that needs a job is refused even if it would shrink the table, since the catalog holds both definitions meanwhile.
The limit was reached only with a heap of 256 MiB. This machine's default heap allows more than 4,096 tables can take.

**Not covered.** The router that runs the statement applies its own heap, so a smaller router is not protected. A restore is not limited.

**All budgets together** exceeded a heap below 3 GiB: with 512 MiB, 13,107 connections were charged the whole heap, and the budgets another 0.73 of it. They are now [one tree](../router-memory-tree.md), which includes the decoded catalog.

**Still only from reading.** Requests that a node has not read outlive their statement's charge, and a value is charged by characters. [router-allocations.md](../router-allocations.md) has the bounds.
