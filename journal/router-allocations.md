# What clients, peers and backlogs can make a router hold

A resource is charged before it is allocated, and refused where one request can fail. *Shared* marks a `SharedBudget`: when it is full, an account that holds under a 64th
gets more from a reserve of an eighth, and all accounts without rights together get one 64th. The list comes from reading the code;
[these rows](bugs/X-routers-small-allocations.md) were also tried on a real router. A row whose budget is *None* has only its own bound, which the heap must cover.

| Resource | Budget | Charged | Beyond it |
|---|---|---|---|
| Payloads over 16 KiB | Command memory: heap / 8, shared | As bytes arrive | 9002, or 1153 if it never fits |
| Prepared statements, long data, user variables, savepoints | Command memory | Before they are kept | 9002 or 1226 |
| Warnings of a statement beyond 2 KiB | Command memory | Before each is kept | Only counted; `SHOW WARNINGS` ends with a row of code 9002 |
| Pipelined input, and incomplete payloads up to 16 KiB | Connection buffers: heap / 8, shared | After each read of at most 64 KiB | The connection is closed |
| Small responses that the kernel has not taken | Connection buffers | After each flush | The connection is closed |
| Buffers of an open cursor | Command memory | When its result is complete; until then, one chunk and one row | 9002 or 1226 |
| Tokens, syntax trees, plans, rows of an INSERT | Query memory: heap / 3, shared | Estimated before parsing | 9002 or 3170 |
| Pages | Query memory, and 256 MiB for a statement | On arrival; a batch is at most a quarter of that, or one page | 9002 or 3170 |
| Sorted rows, groups, distinct keys, encoded requests | The same | As they grow, in steps of 16 KiB | 9002 or 3170 |
| Output buffers of rows, over 16 KiB | Heap / 4 of direct memory, shared | Before encoding, until written | 9002 or 1226 |
| Statement cache | Heap / 16, at most 256 MiB | Estimated | Eviction |
| Read cache | `router_cache_mib`, at most heap / 4 | Before storing | Eviction |
| Catalog | 4,096 objects of a kind, 128 KiB for a table; one refresh over 16 KiB at a time | | The refresh waits |
| Connections | 20,000, and the descriptors; a 64th for accounts without rights | At accept, and at login | One that has not logged in for 1 s is closed; else 1040, 1226 |
| Files of cursors | 8 GiB, and a quarter of the descriptors; not divided by account | Before opening and writing | 1114 |
| Read-write transactions, long snapshots | 10,000 and 16, shared | Before the first request | 9002 |
| Records of the read log | 131,072 queued; two files of 1 GiB | Before queueing | Dropped |
| An idle connection, with its TLS state | None: 19,000 without TLS fit a heap of 160 MiB | | |
| The first warnings of a statement | None: 2 KiB each for the running and the previous one | | |
| The small payload of a running command, and the uncharged step of each counter of query memory | None: 16 KiB each for a connection | | |
| Text values of system variables | None: 1,024 characters each | | |
| The first page of a catalog refresh | None: 16 KiB and one table for a connection | | |
| The catalog of a long snapshot | None: one copy for each snapshot that is older or newer than the cached catalog | | |
| Values of an expression that the router evaluates | None: 96 MiB for a thread, during one step | | |
| The reply to a request to one shard | None: one message for each connection to a node, until its callback has charged or written it | | |
| HTTP connections | None: 64 | | |
| Requests that a node has not read | None: the largest message and 32 MiB for each connection to a node; large ones wait, and get 9002 after 5 s | | |
