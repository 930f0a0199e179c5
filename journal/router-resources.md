# What clients, peers and backlogs can make a router hold

A resource is charged before it is allocated, and refused where one request can fail. *Shared* marks a `SharedBudget`: when it is full, an account that holds under a 64th
gets more from a reserve of an eighth, and all accounts without rights together get one 64th. The list comes from reading the code.

## With a budget of the process

| Resource | Budget | Charged | Beyond it |
|---|---|---|---|
| Payloads over 16 KiB | Command memory: heap / 8, shared | As bytes arrive | 9002, or 1153 if it never fits |
| Prepared statements, long data, user variables | Command memory | Before they are kept | 9002 or 1226 |
| Buffers of an open cursor | Command memory | When its result is complete; until then, one chunk and one row | 9002 or 1226 |
| Tokens, syntax trees, plans, rows of an INSERT | Query memory: heap / 3, shared | Estimated before parsing | 9002 or 3170 |
| Pages | Query memory, and 256 MiB for a statement | On arrival; a batch is at most a quarter of that, or one page | 9002 or 3170 |
| Sorted rows, groups, distinct keys, encoded requests | The same | As they grow, in steps of 16 KiB | 9002 or 3170 |
| Output buffers of rows, over 16 KiB | Heap / 4 of direct memory, shared | Before encoding, until written | 9002 or 1226 |
| Statement cache | Heap / 16, at most 256 MiB | Estimated | Eviction |
| Read cache | `router_cache_mib`, at most heap / 4 | Before storing | Eviction |
| Catalog | 4,096 objects of a kind, 128 KiB for a table; one refresh over 16 KiB at a time | | The refresh waits |
| Connections | 20,000, and the descriptors; a 64th for accounts without rights | At accept, and at login | 1040, 1226 |
| Files of cursors | 8 GiB, and the descriptors | Before opening and writing | 1114 |
| Read-write transactions, long snapshots | 10,000 and 16, shared | Before the first request | 9002 |
| Records of the read log | 131,072 queued; two files of 1 GiB | Before queueing | Dropped |

## Bounded for each connection, thread or peer

No budget adds these up, so the heap must cover them for the connections in use.

| Resource | Bound |
|---|---|
| A small payload, and the uncharged step of each counter of query memory | 16 KiB each for a connection |
| Pipelined input | 64 KiB and one read for a connection; then reading pauses |
| Small responses and column definitions that are unread | 64 KiB and one response for a connection; then its commands pause |
| Savepoints | 1,024 names of 256 characters for a transaction |
| Warnings | 1,024 messages of 512 characters for a connection |
| Text values of system variables | 1,024 characters each |
| The first page of a catalog refresh | 16 KiB and one table for a connection |
| The catalog of a long snapshot | One copy for each snapshot that is older or newer than the cached catalog |
| Values of an expression that the router evaluates | 96 MiB for a thread, during one step |
| The reply to a request to one shard | One message for each connection to a node, until its callback has charged or written it |
| HTTP connections | 64 |
| Requests that a node has not read | The largest message and 32 MiB for each connection to a node; large ones wait, and get 9002 after 5 s |

Sockets that never log in belong to no account. They can hold all connections, each for 10 s.
