# What clients, peers and backlogs can make a router hold

A resource is charged before it is allocated, and refused where one request can fail. *Shared* marks a `SharedBudget`: when it is full, an account that holds under a 64th
gets more from a reserve of an eighth, one that holds under a 4,096th from a further 64th, and all accounts without rights together get one 64th. The list comes from reading the code;
[these rows](bugs/X-routers-small-allocations.md) were also tried on a real router. So were [these](bugs/X-routers-uncharged-allocations.md).

| Resource | Budget | Charged | Beyond it |
|---|---|---|---|
| Payloads over 16 KiB | Command memory: heap / 8, shared | As bytes arrive | 9002, or 1153 if it never fits |
| Prepared statements, long data, user variables, savepoints | Command memory | Before they are kept | 9002 or 1226 |
| Warnings of a statement beyond 2 KiB | Command memory | Before each is kept | Only counted; `SHOW WARNINGS` ends with a row of code 9002 |
| Pipelined input, and incomplete payloads up to 16 KiB | Connection buffers: heap / 8, shared | After each read of at most 64 KiB | The connection is closed |
| Small responses that the kernel has not taken | Connection buffers | After each flush | The connection is closed |
| Buffers of an open cursor | Command memory | When its result is complete; until then, one chunk and one row | 9002 or 1226 |
| Tokens, syntax trees, plans, rows of an INSERT | Query memory: heap / 3, shared | Estimated before parsing | 9002 or 3170 |
| [Replies over 64 KiB](bugs/F117-arriving-replies-end-router.md) that are arriving on SQL threads | Heap / 16 or one reply; heap / 32 more for replies up to heap / 512 or from the same site | From the frame's header until its callback returns | The connection to the node stops reading |
| Pages | Query memory, and 256 MiB for a statement | On arrival; a batch is at most a quarter of that, or one page | 9002 or 3170 |
| Sorted rows, groups, distinct keys, keys in a merge, encoded requests | The same | As they grow, in steps of heap / 480,000, from 2 to 16 KiB | 9002 or 3170 |
| The small payload of a running statement | Query memory | Twice its size, before parsing | 9002 |
| Values and collation keys that a step computes | Query memory, and 96 MiB of values for a step | Before a string function or a key allocates; copies just after. In steps of 1 MiB | 9002 or 3170 |
| Output buffers of rows, over 16 KiB | Heap / 4 of direct memory, shared | Before encoding, until written | 9002 or 1226 |
| Statement cache | Heap / 16, at most 256 MiB | Estimated | Eviction |
| Read cache | `router_cache_mib`, at most heap / 8 | Before storing | Eviction |
| Catalog | 4,096 objects of a kind, 128 KiB for a table, and [heap / 32 encoded](bugs/K23-catalog-fills-router-heap.md); one refresh over 16 KiB at a time | Before DDL commits | 1235; the refresh waits |
| Connections | 20,000, heap / 120 KiB, and the descriptors; a 64th for accounts without rights | At accept, and at login | One that has not logged in for 1 s, or whose address floods the router, is closed; else 1040, 1226 |
| Files of cursors | 8 GiB, shared, and a quarter of the descriptors, whose last 16th is for small shares | Before opening and writing | 1114 |
| Read-write transactions, long snapshots | 10,000 and 16, shared | Before the first request | 9002 |
| Records of the read log | 131,072 queued; two files of 1 GiB | Before queueing | Dropped |

## Charged by the limit on connections

Each connection is charged 40 KiB of the heap at its accept. These are its worst cases, by reading:

| Resource | Bytes |
|---|---|
| The idle connection | At most 8 KiB, since 19,000 fit a heap of 160 MiB |
| The first warnings of the running and the previous statement | 4 KiB |
| Text values of system variables | 3 KiB: only `session_track_system_variables` and `max_staleness` keep the client's text |
| The uncharged steps of its two counters of query memory | 4 KiB up to a heap of 940 MiB; above that, a twelfth of the heap for all connections |
| The syntax tree of a statement under 512 bytes | 16 KiB, if the statement cache does not hold it |
| The first page of a catalog refresh | 16 KiB and one table, only during its callback |
| TLS state and an incomplete record | Outside the heap, in BoringSSL; not measured |

The sum is 35 KiB. The sizes above are maximums: connections, command memory, connection buffers and query memory borrow from [one pool](router-memory-tree.md), so that together they fit the heap.

## Without a budget

| Resource | Worst case | Why it has none |
|---|---|---|
| A catalog that a restore or a router with a larger heap has written | 4,096 tables of 128 KiB: 512 MiB encoded, and up to 11 times that decoded | A router cannot serve without it. The heap must cover it |
| Other generations of the catalog, in long snapshots and running statements | Their maps, and the tables that differ from the catalog cached when they were read | The same. Unchanged tables are shared |
| Values below the step of 1 MiB | 1 MiB and one copied value for a thread, during one step | A value over that size has itself been charged |
| Replies up to 64 KiB, and the first bytes of a waiting reply | One read for each connection to a node | Small replies must not wait for large ones of other connections |
| Copies of one row, while a sort, a merge or a group decodes or encodes it | About three times the row and its keys for a thread, during one step | Most are made in the callback of a reply, which still holds its reservation, so few threads make them at once. Tried with four threads |
| HTTP connections | 64, each with a request line of 4 KiB and headers of 8 KiB | Under 1 MiB |
| Requests that a node has not read | The largest message and 32 MiB for each connection to a node; large ones wait, and get 9002 after 5 s | Query memory bounds them while their statements run, but not after those have ended. Not tried |
