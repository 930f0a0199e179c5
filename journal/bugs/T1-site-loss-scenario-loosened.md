# T1: The site-loss scenario allowed six slow reads

Verdict: fixed. Test: `ResilienceScenarioTest.noReadWaitsThroughASiteLossAndWritesResume`

Found by a model, in the test's history. The limit of 10 ms had been relaxed for reads of a key that the same router had just written (B14). Since the fix of W3 that write waits instead,
and the test again requires every read within 10 ms, for both lost sites and both layouts, with its workload and timing unchanged. A write in the first 200 ms of the loss would still delay such reads.

A second model checked the test against that of 711bf83. Its bounds, rounds and fault are the same, and it has two more reads in each round, with the same bound. The wait after a write in the first 200 ms is a recorded
[cost of W3's fix](W3-read-misses-router-write-in-failover.md#cost).
