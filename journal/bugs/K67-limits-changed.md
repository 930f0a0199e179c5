# K67: Limits or workloads of five tests were changed

Verdict: breaks no promise. Test: `EventLoopsTest`, `BenchIT`, `LogRetentionTest`, `ReadRoutingScenarioTest`

Found by a model that read the history of the tests. Another model compared each change with its reason. No test was changed again.

| Change | Finding |
|---|---|
| `EventLoopsTest` allows 129 tasks | The test miscounted. Netty reads its clock every 64 tasks, and queues the timer behind one more |
| `BenchIT` lost the share of local reads in a merged report | Restoring it fails: the sampling client now has `--no-admin`, which reports no router counters. The other test of the class requires that share, and the merged report must still have the server's samples |
| `LogRetentionTest` lets a follower with a full disk pin log | The log archive keeps entries for it on purpose. The bound on the primary's disk is the same, and `LogArchiveTest` requires that the archive shrinks when other files grow |
| `StateTransferLimitsTest` ran for 40 s | Transfers are paced. Its limits were on bytes, not on time |
| `ReadRoutingScenarioTest` measures 5 s | A window of 0.5 s holds only 25 route updates. The limit is the same, and an earlier assertion requires the node's full share at once |
