# K37: An incremental export fails if no follower of a shard holds both cuts

Verdict: fixed. Tests: `NamedCutScenarioTest.cutsThatNoFollowerHoldsTogetherAreJoinedOnOne`, `IncrementalExportIT.incrementWaitsUntilAFollowerHasReceivedBothCuts`

A model saw it once in `VerifyIT` ([lost-holders.md](../lost-holders.md#named-cuts-stay-on-one-replica)). That run's site c stays unexplained, but two causes fit it, and both reproduce when a test places the cuts.

| Cause | Fix |
|---|---|
| The export failed at once, although a site was about to receive the cut that it lacked | It waits for `--timeout` while each cut has a holder |
| Faults can leave the cuts on different replicas of both large sites. Holders placed each cut alone, so nothing joined them while the third site's replica was the primary | If all five voters are current and no follower has both, the older cut is copied to a holder of the newer (`SplitCuts`) |

The first three versions of the integration test passed without the fix, because a current site starts its copy almost at once. It now makes site c lag, fails without the fix (one run), and passed ten runs beside other load.

**Cost.** One more copy of the shard in that case, at 8 MB/s. The export of a large shard can time out before it ends; `--resume` continues it.
