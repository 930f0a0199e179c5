# Point reads beside one heavy client

**Problem.** A query of all shards sends each node over a hundred first pages, and point reads queued behind all of them. The router then wrote the whole batch, or merged all its partial groups,
in one step, since a fast client never fills its connection.

**Fix.** In a node's `ReadQueue`, programs take turns of one slice. `QueryCursor` yields after 256 KiB of rows, and `GroupMerge` after 4,096 partial groups. The three were not measured apart.

`benchmarks/measure-neighbors`, 256 shards, with the cluster and the clients on five cores of a busy machine, in windows of 5 s. The two builds also differ by other work, and the cases ran in another order.
Cells are the p99 of 2,000 point reads per second, in ms.

| Other client | Before | After |
|---|---|---|
| None | 6.0 | 6.9 |
| Scan of 400,000 rows | 153 | 11.7; 7.3 |
| Grouping of those rows | 80 | 23.5; 10.7 |
| Updates of 1,000 rows | 58 | 18.3, though nothing was changed for it |
| `LIMIT 20` from all shards | 21.5 | 21.5 |
| A hot key that is also written; rows of 500 KB; a scan of one large shard | 9.7; 8.0; 10.5 | Not run |
| 128 closed-loop connections, 5 s after the load | 55 | Not run |
| The first 5 s after the load | 298 | 443, beside those 128 connections |

Cold code is the worst case, and is not fixed. Cheap and expensive requests of one program still share a queue.

| Rejected, by reasoning | Why |
|---|---|
| Demote programs whose last run was slow | One collection pause would put all point reads behind the scans |
| A priority in the request | The router cannot tell what a page will cost |
