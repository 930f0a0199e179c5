# What a client, a peer or a backlog can make a node allocate

B was an eighth of the heap when this was written. It is now [a sixteenth of a heap twice as large](memory-tree.md). A replica's part of a shared budget follows the rule in [node-budgets.md](node-budgets.md).

| Allocation or descriptor | Bound | Beyond it |
|---|---|---|
| Recent versions, PREPARE records, unapplied commits | B | Bulk writes wait, oldest first, except B / 64 a second of medium ones; all writes at 2 B. Versions 7 s behind the clock are evicted; at 3 B, any |
| History that waits for eviction, a partly applied command | B / 2 | Replicas that catch up wait |
| Fragments of unfinished commands | B / 2 | Read from the log again |
| Decoding one command | One at a time: up to three copies of 64 MiB | |
| PREPAREs and their locks, on all replicas | 1.25 B | Only the keys stay in memory |
| PREPAREs of the node's primaries | A fifth of that; twice as much for small ones, and once more for those in doubt for over 5 s | 1197 or 9002 |
| Open transactions, their locks and read sets | B, and at least two of the largest | Rolled back with 1197 or 9002 |
| One transaction on one shard | 64 MiB, and at most B / 2 | 1197 |
| Row cache | B | The oldest rows are dropped |
| Unanswered requests, and results that wait for a commit, of 4 KiB or more | B | 9002 |
| Waiting reads | B / 2, at 4 KiB each | 9002 |
| Outcomes and outputs of single-shard commits | B / 2 | The oldest expire |
| Overlays of retained snapshots | B for each kind, checked before each new one | 9002 |
| Descriptors of live tables | Half of the limit | Tables are closed |
| Descriptors of checkpoints | A quarter of the limit | The least recently read are closed |
| Chunks of states that arrive | 8 transfers of 2 MiB and one row | The sender waits |
| Chunks of states to send | One per transfer, and 8 transfers per receiving node | It waits for the connection |
| Log entries in memory | 8 times `cachedBytes` | Read from disk |
| The log's index | About a tenth of `retainedBytes`, and more while a follower catches up | Segments are purged |
| Write buffers and block cache, off the heap | 1.75 times `node_cache_mib` | Evictions wait |
| A connection's send queue, off the heap | 160 MiB | It is closed |
| Arriving requests over 64 KiB | B / 2, or one request of up to 128 MiB; B / 4 more for those up to B / 64 or from the same site | The connection stops reading |
| Queued results for all routers, off the heap | B / 2; a larger one needs half of that free | A result over 64 KiB gets 9002 |
| Bytes in the injected links of routers | B / 2, and at least 128 KiB each | The connection stops reading |
| Smaller requests and replies | About 2 MiB for each connection, and 16,384 connections | Reads wait; connections are refused |
| Messages between replicas | One arriving and about 1 MiB and one message queued, for each peer. Not charged | The sender waits |
| Probe steps that wait for a permit | 8,192, and 16 for each primary; 8,192 unused permits | The probe is repeated |
| Visits of deadlock probes | B / 4 | The probe stops, and is repeated |
| Writes of `ExecuteAndPrepare` between pages | Charged with the unanswered requests | The router runs the statement as an ordinary transaction |
| Growth of open transactions | A quarter of their limit, checked before each run of a program | They are measured and rolled back at once |
| The one program that is running | One transaction's limit | 1197 |
| [Collation keys](bugs/X-nodes-collation-keys.md) of one row | 64 MiB, and 8 KiB more for each key. Comparisons build none | 3170 |
| Cross-shard outcomes and fences | B for those of the last 25 s; 1.5 B with those that [wait for a lost participant](outcome-collection.md) | Writes on the node's primaries wait, and then get 9002 |
| Keys of PREPAREs that an earlier release logged | That log. Not charged | |

## Worst cases

All are computed from estimated object sizes. A node with 213 replicas has a heap of 2 GiB (B = 256 MiB) and can lead all of them. One with a single replica has 1 GiB (B = 128 MiB).
"Before" is without the [fix](bugs/X-nodes-uncharged-allocations.md).

| Allocation | Before | 213 replicas | One replica |
|---|---|---|---|
| Open transactions, with their growth and the running program | The limit, and 150 MB for each GB/s that the loop allocates | 384 MiB | 224 MiB |
| The first 512 empty transactions of each primary, not charged | The same | 135 MiB; 27 MiB with the usual 43 primaries | 0.6 MiB |
| Writes of `ExecuteAndPrepare` between pages | Up to 64 MiB for each request of three iterations | Within the 384 MiB of requests | Within 128 MiB |
| Probe steps, at 350 bytes | 5.5 MiB for each primary: 1.1 GiB | 7 MiB; 65 MiB with distinct keys of 3 KiB | 6 MiB; 54 MiB |
| Probe visits, at 96 bytes | 183 MiB for each million steps a second | 96 MiB | 32 MiB |
| Outcomes, at 192 bytes | 46 MiB for each 10,000 applied commits a second; unbounded while participants get no report of each other | 576 MiB | 192 MiB |
| Messages between replicas, at about 6 MiB for each peer | The same | 30 MiB, with five peers | 24 MiB |
| Keys of PREPAREs of an earlier release | The same | Less than that release held, with the values | The same |

What the heap still does not bound:

- The buffers of connections follow from the topology. They reach B with about 43 peers, or 128 router threads, whose connections are all full.
- A follower cannot refuse an outcome, nor can a participant without writes, or a primary that must fence. These count toward the budget, but only the nodes that admit the writes can stop them.

## Attempts to end a node

One run each on real processes, on a busy machine: six nodes with heaps of 256 MiB, and 96 connections for 15 s.

| Load | Before | Now |
|---|---|---|
| Writes of one row of 16 MB | 3 nodes [exited](bugs/X-nodes-buffers-of-all-connections.md) | No exit, with 4 and 24 threads per router |
| Reads of that row, 24 threads per router | 5 nodes exited | No exit, on replicas and on primaries |
| Reads of a row of 5 MB behind its commit | No exit; the simulator held all results | Charged |
| Open transactions of 14 or 16 MB each | No exit | No exit |
| Cross-shard INSERTs that 60 indexes, or a default of 16 KB, multiply | No exit with the indexes | No exit with the default |
| Commits on most of 48 shards for 45 s, 48 connections, heaps of 128 MiB | | No exit, with 107,000 outcomes per node |
| 1,000 waiters behind 1,000 shared locks, default heap | No exit, but the primary [stepped down](bugs/X-nodes-shared-holders-depose-primary.md) | It stays |
