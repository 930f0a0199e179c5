# C7: 40 concurrent writes of 16 MB disturb a shard's other clients

Verdict: fixed. Test: `BulkWriteScenarioTest.bulkWriteWaitsForUnappliedEntriesAndSmallWriteDoesNot`

Found by a model's review, where a primary moved and 4 writes got 9003. That did not show again in two runs on real processes (2 shards, heaps of 4 GiB, a busy machine).
Another fault did, both times: other clients' reads of one shard got 9001 for seconds, about 1,100 times, and a small write waited 8.5 s and 10.5 s.

**Cause.** Only the memory for recent versions limited bulk writes, so a primary could append hundreds of megabytes at once. The shard's freshness and every other write queued behind them.
A write that waited for that memory also ran its whole program again every 10 ms.

**Fix.** A transaction over 32 KiB also waits while over 24 MiB of the primary's commits are not applied. A waiting write checks only the limits until there is room.
In one run with both changes, all 40 writes committed, no other client got an error, and the slowest small write took 3.8 s.

**Cost.** Bulk writes to one shard are limited to about 24 MiB and one transaction for each round trip. Transactions that have written earlier and commit together do not wait; the budget of
open transactions bounds them.
