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

[node-allocations.md](node-allocations.md) lists every allocation and its bound.
