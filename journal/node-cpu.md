# The CPU of a shared node

## Problem

At 100,000 reads/s on 256 shards, six node loops used 4.0 cores, against 2.2 on 4 shards. They saturate below 250,000 reads/s.

## What the profile shows

It is flat, and bound by cache misses: single getters such as `HardState.term` hold 1% of the samples. With 24 writes/s per shard nothing batches within a shard, so a write is about ten messages and twelve polls,
each on the cold objects of another replica. Shares of a node's samples on a slow 8-core machine:

| Part | Share |
|---|---|
| Consensus messages and polls | 17% |
| Reads | 12 to 17% |
| Log writes and syncs, with their thread | 13% |
| Socket calls | 11% |
| Maintenance, evictions and applying | 10% |
| Statements on primaries | 6% |
| Closed positions and reports | 4 to 6% |

## Changes

Shares are of the loop's samples, in one profile before and one after. Cores are from one run each on a quiet 32-core machine.

| Change | Gain by itself |
|---|---|
| Find version chains by hash, and sort them only for a scan | 8.5% to 2.9% |
| Freshness proofs in an array, with the newest time in a field | 3.7% to 2.6% |
| Single-shard outcomes in an array, with no index | 1.4% to 0.9%, and four fewer long-lived objects per write |
| No progress request while batches of closed positions arrive | Not timed. Requests had been 125 a second per node at 60,000 reads/s, and each can cause four appends |
| The JIT's default inlining above 8 cores | 3.8 to 3.5 cores. On the slow machines, 2% |
| Huge pages on routers | 8%, 9% and nothing, on three machines |
| Three router threads instead of four | 4.3 to 4.0 cores. Not taken: a site loss needs the fourth |

## Wrong guesses

- I compared JVM flags on loops that were 85% busy and unpaced, and saw no difference between any. Such a loop fills its time with smaller batches. [Pacing](loop-pacing.md#pools-that-reuse-their-latest-connection) was off.
- An unbounded hash table made its resize the longest task of a bulk load. It now holds 8,192 chains, and the tree has the rest.

## Not done

The prototype's write costs a tenth of this, because its replicas are rows of flat arrays. Three smaller steps are worth an estimated 5% each: commit indexes in the batches of closed positions,
delayed acknowledgements from followers outside the quorum, and a heartbeat per node. With twelve nodes, 220,000 reads/s overloaded the one machine that also ran the generator; the servers then used 18 cores.
