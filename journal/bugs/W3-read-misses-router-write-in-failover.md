# W3: A read misses its router's write in a failover

Verdict: open. Test: `RouterWritesScenarioTest.guaranteeHoldsInAFailover`

Known issue: while a shard has no primary, a default read can miss a write that its router acknowledged on another connection, on any shard. Pass the write's token, or use `read_mode = 'strong'`.

Reproduced by a model tester of client histories. The miss stays within the 5 s bound, and the README excepts it.

## Cause

A connection's token rises to every cut that it reads. A cut above the failed shard's closed position makes that connection's next read of the shard wait for the
election. So in a failover, cuts rise only to that position.

## The strict policy

[strict-router-writes.patch](../alternatives/strict-router-writes.patch) removes the limit. It misses no write, but it fails an existing fault test, which decides this
case: in `ResilienceScenarioTest`, 28 reads wait through a site loss, where 6 may.

On real processes: 6 shards, one pool of 64 connections to one router, 1,000 statements/s of which 1 in 16 writes, and 108 skewed keys. Another site is paused. These are the 4,687
reads of the next 5 s, in three alternating runs each, on 32 cores with a load average of 40 to 55. No read failed, and none took 250 ms before the fault.

| Policy | Reads over 250 ms | Slowest read, s | Reads that missed a write |
|---|---|---|---|
| Limit (kept) | 348, 44, 44 | 0.93, 0.79, 0.92 | 38, 63, 79 |
| Strict | 877, 310, 337 | 0.86, 0.94, 0.84 | 0, 0, 0 |

No policy can have both: a read of the written row and of the failed shard needs a cut that the failed shard has not closed.
