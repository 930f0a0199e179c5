# R146: A reader gets 1213 if it takes its snapshot during a planned transfer

Verdict: fixed. Test: `LockingScenarioTest.snapshotWaitsForAShardWhosePrimaryIsBeingTransferred`

`VerifyIT` reported one `READER_CONFLICT`, 5 s after a fault had healed, in one of two full runs. The fix of [R32](R32-stalled-primary-moves-snapshot.md) caused it; no release had it.

**Cause.** A primary that is being transferred misses the snapshot's round, and a later read of a row that was written meanwhile gets 1213. The logs do not show a transfer; it is inferred from the timing. In the simulator, a transfer gives that error.

**Fix.** The second round asks missing shards again for up to 400 ms, unless a shard is known to have lost its primary. Letting the snapshot move again would have brought back a wrong answer.

**Cost.** A transaction on primaries that begins during a transfer, or early in a failover, takes its snapshot up to 400 ms later. No second tester has tried this fix.
