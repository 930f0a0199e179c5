# B14: In a site loss, reads of a router's own writes wait for the new primary

Verdict: breaks no promise. Test: `ResilienceScenarioTest.onlyReadsOfTheRoutersOwnWritesWaitThroughASiteLossAndWritesResume`

Found by a model, in the simulator. These reads succeed, in under 800 ms in the test, and no other read takes over 10 ms. The wait is the cost of reading a router's own writes: 711bf83 answered at once,
from a cut without the write. Only a new primary can close the write's position. See `journal/read-your-writes.md`, "When to raise".
