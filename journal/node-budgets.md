# Memory, disk work and loop time as budgets of a node

## Problem

Each replica could use an eighth of the heap three times over, 128 MiB for transactions, any number of blocking threads, and
slices of 2 and 10 ms of the event loop. A node now has 213 replicas on one heap and one loop.

## Memory

| Option | Verdict |
|---|---|
| An equal share each | 1.2 MiB of history per shard: one shard could write 600 rows a second |
| First come, first served | One bulk write takes all, and every other shard's writes wait 7 s |
| All that the others leave, and at least half of an equal share | Chosen, in `MemoryBudget`. The sum stays below 1.5 times the capacity, and one replica alone has its old limits |

Small writes wait only at twice the capacity, which bulk writes never reach. The options were reasoned about and not measured.
The price is that bulk loading is now limited per node: 256 MiB per 7 s for all its shards.

## Stopping a replica

Shared queues run code of many replicas, so an exception that crosses one would leave it half updated. `ReplicaScope` is the
replica's view of the loop, the network and the budgets. It catches a corrupted engine at each entry, drops the replica's later
tasks, and releases its permits and memory. The log runs outside it, so the log's writer never waits for a blocking thread.

## Transfers

A node with an empty disk is offered 213 states at once. Refusing those beyond the limit would admit eight per retry interval of
1 s. So the receiver delays its answer to the offer instead, and no chunk is sent or buffered until it has a permit.

Flushes start at a phase that follows from the shard's number. My first version drew it from the loop's random generator. That moved
every simulator seed, and a scenario that expects one of two routers to send the first RESOLVE failed.

## Loop time

All replicas share two queues with slices of 0.5 ms. That alone does not bound a stall: one page of an UPDATE on a primary is 4,096
rows in one task. Smaller pages would each cost a round trip, 31 s for 100,000 rows at 128 rows and 40 ms. `SplitPage` computes the same
page in 32 parts and merges them. At any conflict it starts again in one piece, so no outcome changes.

Latencies on the shared machine were too noisy to show 2 ms, so a patched build logged each pass of the loop that used more than 2 ms
of CPU. One run each of `bench --scenario shard-update` on 4 shards, over 30 s with four or five UPDATEs of 100,000 rows:

| | Long passes on the primary's node | Their sum | Longest | Sum on a follower's node |
|---|---|---|---|---|
| Whole pages | 166 | 1,909 ms | 40 ms | 72 to 153 ms |
| Split pages | 89 | 471 ms | 43 ms | 139 to 225 ms |

The first row was meant to be the result: the decoder's wrappers hid the program's type, so no page was split, and every test passed.
At 1.6% of the time, long passes can still reach the p99 of the primary's node.

Still in one piece: encoding a large commit on the primary, decoding it on each replica, a page of an INSERT, a page of an UPDATE that
meets a conflict, and the growth of the row cache's index.

## What a client, a peer or a backlog controls

B is an eighth of the heap. A replica's part of a shared budget follows the rule above.

| Allocation or descriptor | Budget | Beyond it |
|---|---|---|
| Recent versions, PREPARE records, unapplied commits | B | Bulk writes wait; all writes at 2 B. Versions 7 s behind the clock are evicted; at 3 B, any |
| History that waits for eviction, a partly applied command | B / 2 | Replicas that catch up wait |
| Fragments of unfinished commands | B / 2 | Read from the log again |
| Decoding one command | One at a time: up to three copies of 64 MiB | |
| PREPAREs and their locks, on all replicas | 1.25 B | Only the keys stay in memory |
| PREPAREs of the node's primaries | A fifth of that; twice as much for small ones | 1197 or 9002 |
| Open transactions, their locks and read sets | B, and at least two of the largest | Rolled back with 1197 or 9002 |
| One transaction on one shard | 64 MiB, and at most B | 1197 |
| Row cache | B | The oldest rows are dropped |
| Unanswered requests of 4 KiB or more | B | 9002 |
| Waiting reads | B, at 4 KiB each | 9002 |
| Outcomes and outputs of single-shard commits | B / 2 | The oldest expire |
| Overlays of retained snapshots | B for each kind, checked before each new one | 9002 |
| Descriptors of live tables | Half of the limit | Tables are closed |
| Descriptors of checkpoints | Three eighths of the limit, less 10 per replica | SQL snapshots stay in memory; exports fail |
| Chunks of states that arrive | 8 transfers of 2 MiB and one row | The sender waits |
| Chunks of states to send | One per transfer, and 8 transfers per receiving node | It waits for the connection |
| Log entries in memory | 8 times `cachedBytes` | Read from disk |
| The log's index | About a tenth of `retainedBytes`, and more while a follower catches up | Segments are purged |
| Write buffers and block cache, off the heap | 1.75 times `node_cache_mib` | Evictions wait |
| A connection's send queue, off the heap | 160 MiB | It is closed |

Not charged to the node, by reading and not shown to fail:

- A message that is arriving, up to 128 MiB per connection, and the sum of the send queues. Only authenticated processes of the cluster connect, which also bounds the sockets.
- The writes of an `ExecuteAndPrepare` between its pages, up to 64 MiB each. They are checked at its PREPARE.
- Open transactions between two maintenance runs, 80 to 150 ms apart.
- Cross-shard outcomes and fences, which grow while a participant cannot confirm its RESOLVE, and the keys of PREPAREs that an earlier release logged.
