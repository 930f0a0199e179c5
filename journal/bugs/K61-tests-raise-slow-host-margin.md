# K61: The integration tests raise the margin for slow hosts

Verdict: open. Test: `CpuStarvationScenarioTest.threeSecondsOfUnevenLoadMoveNoPrimary` (expected to fail)

Found by a model that read the history of the tests. On a machine with more threads than cores, 7 of 120 healthy clusters moved primaries as slow, so all tests except `SlowHostIT` use 1,000 ms instead of 30.

**Attempt.** A model ran `StatementCutIT`, `LockingIT`, `IsolationIT`, `BenchIT`, `LargeRestoreIT` and one case each of `OperatorStatusIT` and `StorageErrorIT` with the default margin, on three cores that other clusters or simulator runs also used.
No node called itself slow. That load slows all processes of a cluster alike, which the detector ignores by design. It does not show that the default is safe beside ten clusters on 32 cores.

**Why the detector is unchanged.** The [earlier verdicts](../slow-hosts.md#test-clusters-on-a-busy-machine) measured real delays of 53 to 357 ms, twice those of the peers, for 1.6 s. A node cannot tell that from the start of a lasting fault.
Ignoring peers on the same machine would also ignore a failing disk there. Longer evidence would break the bound of 4.5 s that `SlowHostPlacementScenarioTest` requires.

**Second attempt.** In the test, one node pauses for 100 to 200 ms at a time during 3 s, and loses its primary. With 4 s of evidence instead of 1.6 s it passes, but 14 of the 32 cases of `SlowHostPlacementScenarioTest` fail. The integration tests keep their margin.
