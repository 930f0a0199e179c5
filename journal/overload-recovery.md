# Whether an overload ends with its cause

A model ran five workloads on 256 shards and six nodes, with the cluster on six cores and an open-loop JDBC client on two others. A request fails 5 s after its intended start, whether it waits in the pool or on its socket.
Each workload ran at half of the rate that a closed loop had reached. Its faults were a pause of all routers for 3 s, a burst of twice that rate for 9 s, and a kill of site c, which restarted 18 s later.
Every row is one run, counted in intervals of 3 s.

## Before, at 6f1a3483

The seconds are those from the cause's end until 99% of the requests succeed.

| Workload, and its capacity per second | Pause | Burst | Site kill; its restart | During the burst |
|---|---|---|---|---|
| A join that reads an index of all shards, 387 | 9 s | **18 s** | 0 s; 3 s | **8% succeeded, 91% timed out** |
| Transactions on 20 hot rows, 147 | 0 s | 3 s | 0 s; 0 s | **44% succeeded, 56% timed out** |
| Autocommit updates of 200 hot rows, 25,878 | 0 s | 3 s | 0 s; 0 s | 35% timed out in the pool, none on a socket |
| Global index lookups, 49,537 | 0 s | 3 s | 0 s; 0 s | 32% timed out in the pool, none on a socket |
| Long snapshots, 121 | 3 s | 0 s | 3 s; 6 s | 45% got 9002 |
| A mix of 93% reads, 15,020 | 0 s | 0 s | 0 s; 0 s | All succeeded, within 3.7 s |

The closed loop underestimated the mix's capacity. The client may have limited the third and fourth rows.

## Causes

**Wide reads had no limit.** A router counted statements, and each join sent 256 requests. They queued in the nodes' sockets, where no timeout applies. A node's refusal of one request discarded the work of the other 255.
`WideReadQueue` now lets an event loop have 4,096 such requests outstanding. Further statements wait in the router for up to 1 s, and are refused before they have cost the nodes anything.

| The join, with that limit | Pause | Burst | Site kill; its restart | During the burst |
|---|---|---|---|---|
| 387 per second | 3 s | 3 s | 0 s; 6 s | 35% succeeded, 65% got 9002, and none timed out |
| 282 per second, on a busier machine | 3 s | 3 s | Not run | 56% succeeded, 44% got 9002, and none timed out |

Nodes still refused 1,162 statements of the first run, and the routers 3,979. The machine's other cores were busy, and in one sample 18% of the time was stolen. The other workloads were not run again, except for the transactions on hot rows.

The other causes are in [B18](bugs/B18-shared-nodes-not-run-at-full-load.md), [K20](bugs/K20-hot-row-queues-grow.md), [K36](bugs/K36-overloaded-nodes-refuse-exports.md) and [B15](bugs/B15-no-shedding-during-recovery.md).

## Cost

A statement that reads 16 or more shards can get 9002 while an event loop's earlier ones wait for a stalled node for over 1 s. On 256 shards, an event loop runs 16 of them at once.
