# Short first pages for a merged LIMIT

## Problem

`ORDER BY created DESC LIMIT 20 OFFSET 1000` took 300 ms of CPU on 256 shards with 100,000 rows. Any shard could hold all 1,020 first rows, so each read its first 1,020 and the router used four.

## Options

| Option | Verdict |
|---|---|
| Fetch the keys first, and then the rows of the page | Not built. It saves the row lookups, but still reads 1,020 index entries per shard, and always takes two rounds |
| A low limit on the keys that the first page visits | A selective filter would leave every first page empty, and double the requests |
| A low row limit, and a new scan for a shard that runs out | The new scan has no continuation, so nothing would retain its cut for a slow client |
| **A first page that ends after a few rows** | Chosen |

A shard's part of the result is a Poisson variable with the mean `rows / shards`, if the order does not follow the shard key. The first page has that mean, four standard deviations and two rows: 14 rows here, and 4 for `LIMIT 20`.
A shard that runs out is asked alone for a full page. After three such rounds all shards are asked, so an order that follows the shard key costs at most four more round trips within the site.

It applies on replicas, from eight shards, to queries whose shards return rows in order. A query that no index orders still reads every row. The count follows the other arguments from cluster version 9 on; an older node would ignore it.

A page with a continuation waits for any transaction on its shard that has been in doubt for 5 s, where a complete one waited only for those on its rows. That needs a shard without a quorum, which fails a query of all shards anyway.

A cluster of 1750bcff with one new router and two new nodes, then with all processes replaced, and then finalized, gave the same rows through each router.

## Result

256 shards, 100,000 rows, three closed-loop clients, eight cores of a shared virtual machine. One run of 5 s each, after two rounds of warmup, the builds in turn. Cells are ms of CPU per statement, net of the idle cluster's. The newer build also has the other changes since 1750bcff, whose effect the first row shows.

| Statement | 1750bcff: routers + nodes | Now | p50 in ms |
|---|---|---|---|
| One row by a local index | 2.0 + 10.0 | 1.5 + 8.9 | 13.5 → 7.0 |
| `ORDER BY ... LIMIT 20` | 2.9 + 26.4 | 2.1 + 16.1 | 38 → 12 |
| The same with `OFFSET 1000` | 13.7 + 263.0 | **3.1 + 25.9** | 315 → 18 |

An earlier pair without warmup, and with the idle CPU, gave 744 and 45 ms for the last row.

## One request per node

A lookup by a local index on 256 shards should cost a quarter of what it does. **Not built, and missed.** The requests to one node already share a packet, and a profile of two nodes and the router shows what is left to share:

| Part | Share of the three processes' loops |
|---|---|
| Nodes: creating, seeking and closing a RocksDB iterator per shard | 44% |
| Nodes: the rest of the program, and the read's checks | 19% |
| Nodes: frames, queues and the kernel | 13% |
| Router: calls, frames and the search for slow calls | 7% |
| Router: the rest | 17% |

So one request per node would save at most a fifth, and a slow shard would have to be hedged apart from its batch. Half of the iterators' cost is their creation. Keeping one per replica between writes of its engine comes first, and then a filter that skips shards without the value.
