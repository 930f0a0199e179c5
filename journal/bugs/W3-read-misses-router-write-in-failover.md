# W3: A read misses its router's write in a failover

Verdict: fixed. Test: `RouterWritesScenarioTest.guaranteeHoldsInAFailover`, `guaranteeHoldsForWritesAtEveryMomentOfAFailover`, `commitInAFailoverDelaysNoRead`

Reproduced by a model tester of client histories.

## Cause

A connection's token rises to every cut that it reads. A cut above the failed shard's closed position makes that connection's next read of the shard wait for the
election. So in a failover, cuts rose only to that position.

## Fix

Cuts always rise to the router's acknowledged writes. While a shard has stood still for 200 ms to 1.5 s, the router delays the acknowledgement of commits above that
shard's closed position, so those raise no cut. Locks and RESOLVE are not delayed. A wrong guess about a failover now costs latency only.
The simulator's checker took its exemption from the router's own limit, and `verify` from the times of faults. Neither has one now.

## Failed attempts

- Only removing the limit misses no write, but fails an existing fault test, which decides this case: in `ResilienceScenarioTest`, 28 reads wait through a site loss, where 6 may.
  That attempt was fair: each of those reads needs the written row and the failed shard. The conclusion that no policy can pass was wrong, as it left the writes' latency out.
- Delaying only after a *report* had shown the stall came too late for one write in one layout of that test. The delay now starts by the router's clock.

The test passes because its write is acknowledged over 200 ms after the fault. A write in the first 200 ms still makes reads of it and of the failed shard wait.

## Cost

On real processes: 6 shards, one pool of 64 connections to one router, 1,000 statements/s of which 1 in 16 writes, and 108 skewed keys. Another site is paused. These are the 4,687
reads and 313 writes of the next 5 s, in four alternating runs each, on 32 cores with a load average of 160 to 220. None failed.

| Policy | Reads that missed a write | Reads over 250 ms | Slowest read, s | Writes over 250 ms | Slowest write, s |
|---|---|---|---|---|---|
| Limit (before) | 73, 25, 21, 32 | 377, 561, 487, 538 | 0.89 to 1.03 | 39, 52, 51, 47 | 1.10 to 1.21 |
| No limit | 0 | 351, 290, 424, 516 | 0.86 to 0.93 | 33, 44, 41, 49 | 1.24 to 1.35 |
| No limit, and delayed acknowledgements (now) | 0 | 648, 490, 413, 242 | 0.76 to 0.94 | 74, 70, 54, 57 | 1.08 to 1.27 |

**In a shared pool the delay has no measurable gain**, probably because waiting writes and tokens of the first 200 ms fill the pool either way. It keeps the scenario's bound for reads on connections of their own.
An earlier comparison of the first two policies, at a load average of 40 to 55, had 348, 44 and 44 slow reads against 877, 310 and 337.

Any stall of one shard, such as a large commit, now delays commits on all shards by up to 1.3 s. Without a fault, on 256 shards at a load average of 110 to 240, 200 single-row INSERTs in each of two runs had a median of
89 and 92 ms before and 93 and 90 ms after, and a p99 of 134 and 215 ms before and 169 and 134 ms after.
