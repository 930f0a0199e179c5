# K23: A router's catalog has no memory budget

Verdict: partly fixed. Test: `RouterLimitsIT.catalogStopsGrowingBeforeItFillsTheHeap`, and `SessionLimitsTest.limitsFitHeapOf512Mebibytes` (expected to fail)

Known from reading, and shown by a model on real processes. Each table with an `ENUM` of 20,000 members took 90 KB in the catalog and 1 MB of every router's heap.
At 186 tables, a router with 256 MiB needed 9 s for a `CREATE TABLE`. The limit of 4,096 such tables would take 4 GB, and a restart loads them again.

**Cause.** The catalog had limits on its objects' count and size, but none on their sum.

**Fix.** `CREATE TABLE`, also of a temporary table, `CREATE VIEW` and `ALTER TABLE` get 1235 if they grow the encoded catalog beyond 1/32 of the router's heap. Drops, accounts, locks and the steps of a running job are exempt, so a full catalog can be reduced and administered.

**Cost.** A heap of 2 GiB allows 64 MiB, which is 16 KiB for each of 4,096 tables. At the limit, an `ALTER TABLE` that needs a job is refused even if it would shrink the table, since the catalog holds both definitions meanwhile.
The limit was reached only with a heap of 256 MiB. This machine's default heap allows more than 4,096 tables can take.

**Not covered.** The router that runs the statement applies its own heap, so a smaller router is not protected. A restore is not limited.

**Still only from reading.** The worst cases of all budgets and of 20,000 connections together exceed a heap below 3 GiB; requests that a node has not read outlive their statement's charge; a value is charged by characters.
[router-allocations.md](../router-allocations.md) has the bounds. No run has ended a router through them, and none was tried for this fix.

The expected failure adds up the limits; it fills no heap. With 512 MiB, 13,107 connections are charged the whole heap, and two budgets another quarter.

**A lower limit of connections does not fix it.** By calculation, the budgets take 0.73 of the heap, and the read cache up to 0.25 below 1 GiB. That leaves about 260 connections at 512 MiB, and nothing for the catalog, which can take a third when decoded.
So all limits would have to shrink, and refuse loads that such routers serve now, or draw on one budget as [a node's](../memory-tree.md) do. Neither was built.
