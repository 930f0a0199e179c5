# N41: A node that catches up runs out of memory at every start

Verdict: fixed. Test: `CatchUpMemoryScenarioTest.nodeThatMissedABurstOnEachShardCatchesUpWithinItsHistoryBudget`

Found by model testers of stress and of durability. A node that had missed a bulk load, one tenant after the other, filled its heap in 15 s at each start.
Replaying its own log after a restart took five times the budget for the same reason.

**Cause.** A replica kept the last 7 s of its own log whatever they weighed. Primaries limit the sum over all shards in the same 7 s, but replicas
that catch up are each at another time, so the node held one budget per shard.

**Fix.** Above its limit, a replica evicts what is 7 s behind the position clock, up to its closed position. Two siblings: each replica could exceed
its limit by one command, so those that replay old entries now wait while the node's evictions are half a budget behind. And each could hold 64 MiB of
fragments: beyond half a budget they are dropped, and read from the log again at the command's last entry. Neither waits for a later entry, so neither can deadlock.

The first version of the test passed without the fix: applying takes no simulated time, so no sample met the peak. It now holds each replica just after its burst.

**Cost.** A replica that is over 7 s behind and above its limit serves no older position. Fragments that did not fit are read twice, on the event loop.
