# Choosing replicas by latency

## Problem

One host with a slow disk made 65% of its site's reads time out, while two sites had spare capacity. Routers ranked replicas by their reports, and a node
that is slow for reads can report normally. Queue lengths were compared per shard, and with 256 shards each is nearly always empty.

## Design

Each event loop keeps, per node, the 98th percentile of its key lookups and the time for which its queue has not moved. A refusal counts as 1 s. A node that takes more than 1.5 times
as long as another current replica, plus 10 ms, has its share of reads halved every 200 ms. Otherwise the share grows by a quarter. A restarted node begins at 1/64. A node
that answers within 10 ms is chosen by rank alone, as before.

These alternatives were compared on paper:

| Option | Why not |
|---|---|
| A mean | 5% of reads at 200 ms are a mean of 10 ms, which beats another site, and the p99 stays at 200 ms |
| Latency of all reads | Scans and waits for a token are slow on any node. A node with few samples would seem to have none of them |
| The least loaded of two nodes, for every read | Both would cache every shard, which halves the memory when data exceeds it |
| Measure an avoided node with real reads | They would be the p99. It gets duplicates instead: at most one per 16 lookups, and per 50 ms |
| Count lost hedges | Hedges are limited to 5% of reads, and give an operator no latency to look at |

The first draft lowered the share whenever the queue stalled, and gave declined reads to the next replica in rank. A collector pause of 30 ms would then have sent half of some shards' reads to
another site for 600 ms. Now a stall diverts only the reads of that moment, the percentile needs two windows, and a read goes only to a replica that is much faster than what lowered the share.

Separate shares against local and remote replicas were [worse on real machines](real-machine-faults.md#two-read-shares-built-and-reverted).

## Results

`ReadRoutingScenarioTest` delays all or 20% of one node's requests by 200 ms, with normal reports, at 500 reads/s. From 3 s on, the p99 is at most 5 ms in a site with a second follower, and 45 ms in a site
without one. A delay of 25 ms or a pause of 60 ms moves nothing to another site. A restarted node serves under a quarter of its reads in the first second, and all after 5 s.
In `NodeLatencyTest`, a node that can serve a tenth of its reads ends up serving at least half of that capacity, and refuses under 2% of all reads, which are then retried elsewhere.
A workload without key lookups gives no samples, and is steered only by stalls, refusals and hedges.
