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
