# The write cycle

## Problem

A write cost the nodes 430 µs, against an estimated roofline of 80, and its profile was flat. It takes about ten messages and 12.5 polls of five replicas. Each found its code and its replica's objects cold:
on the test machine, a cache line costs 5 ns in L2, and 200 ns after 8 ms without use.

## What a prototype measured

Six nodes, 256 shards, 4,000 to 6,000 writes/s, with each switch on three nodes against three. The figures are the CPU of loops and blocking threads; ± is two standard errors.

| Option | CPU | Cost |
|---|---|---|
| Peer bytes, finished syncs, statements and polls once per 4 ms | −14% | Write p50 +5 ms. With its loads in the cycle too, point read p50 +1.6 ms |
| The same per 8 ms | −24% | Write p50 +8 ms |
| Syncs every 8 ms | −4.4% ±0.8 | |
| A quarter fewer polls, and fewer acknowledgements | +2%, from −6 to +3 | |
| `O_DIRECT` for the log; one flush per pass; prefetching a replica's objects | Within 1.1% | |

It held the bytes of connections whose peer's name began with `node`, without a bound, and a close could overtake them. The simulator ran none of that.

## What was built

The cycle is `PollScheduler`'s round, so it exists only under load, and one simulator seed in three always runs it.

| Step | Rule |
|---|---|
| Statements | An autocommit statement waits for the start of the next round, which would send its entry anyway. It holds no lock yet. Any other request runs at once, after those of its connection that wait. A node holds 256 |
| Messages | A replica holds appends and acknowledgements until its poll, up to 32 KiB. Any other message, a clock probe or a change of a link releases them first. To consensus this is a delay of the network |
| Polls | Every 4 ms instead of 2 |
| Sync | Follows each round. Its own limit is now 3.9 ms instead of 4, or a delay would never shrink |

Reads, their loads and the statements of open transactions never wait for it. A shard's batches are now 3 ms apart instead of 4 on a shared log, or a round that came slightly early would delay one by a whole cycle.

## Measured

Six nodes, 256 shards and 1,000,000 buyers on eight cores of a busy machine, at 16,000 reads/s and 5,300 writes/s, with one build in each site. One run.

| | Before | Cycle, messages handled on arrival | Cycle |
|---|---|---|---|
| Cores of two nodes, without the compiler | 1.48 | 1.42 | 1.44 |
| Their rounds per second | 744 | 432 | 431 |
| Their polls per second | 24,100 | 21,900 | 21,500 |

That is 3 to 4%, and within this machine's noise. The saturated cores already spaced the old rounds by 2.7 ms, and all sites gain from a peer's fewer packets.

A quiet 32-core machine then ran the mix at 180,000 reads/s on 2,000,000 buyers, once for each row. Its speed drifted by about 15% between runs, which the unchanged routers show.

| Build | Cores of node loops; of router loops | Reads per CPU second | Point read p50; p99, ms | Write p50; p99 |
|---|---|---|---|---|
| 1750bcff's nodes | 5.17; 8.72 | 11,647 | 3.6; 16 | 103; 136 |
| With the [row cache](row-cache.md) | 3.69; 7.19 | 13,409 | 3.1; 24 | 99; 133 |
| With the cycle and [slots](shard-slots.md) too | 3.77; 8.44 | 13,333 | 3.2; 12 | 103; 127 |
| The same with a cycle of 8 ms | Not measured | 14,907 | 3.0; 10 | 116; 145 |

Relative to the routers, the loops fell from 0.59 to 0.51 and then 0.45. The cycle of 8 ms is not used, because a write waits for it about four times, and took 17 ms longer.

## What remains

The goal was half of a node's CPU per read of the mix. The loops' cores fell by 27% in the table above, and by a quarter relative to the routers, so it is not met. These were not built, and the estimates come from one profile:

| Change | Estimated gain | Obstacle |
|---|---|---|
| A direct path for single-row writes | 3% of a node; all statements are 7 to 10% | It would duplicate the locking of the general path |
| Versions in a byte ring instead of objects | 6% | Each reader of `VersionStore` holds its objects |
| A young generation of 64 MiB | The collector used 0.04 cores instead of 0.06 | One run, within the noise |

## Tests

`OversizedTransactionScenarioTest` passed only if no maintenance run fell into one of its pauses, which depended on the phase of a timer. It now waits for the run that measures the transaction, with the same assertions.
