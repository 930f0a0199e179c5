# K35: A key change cannot complete while a replica is down

Verdict: not a bug; it is the price of a fix for lost data. Test: `KeyChangeScenarioTest`

Listed by a model that read [the design](../shard-keys.md). The statement gets 9004 after 40 s, and its job completes once the replica is started or replaced. The table serves reads and writes meanwhile, and the manual says so.

**Why it stays.** Completion discards the source rows, and a forced recovery can continue from any one replica. Completing with a majority would let that recovery lose rows of any age, as [R11](R11-key-change-then-old-image.md) shows for an old image. No change was tried.
