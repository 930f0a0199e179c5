# B14: In a site loss, reads of a router's own writes wait for the new primary

Verdict: breaks no promise. Test: `RouterWritesScenarioTest.guaranteeHoldsForWritesAtEveryMomentOfAFailover`

Found by a model, in the simulator. These reads succeed, in under 1 s in the measurements of W3. Since that fix, they follow only writes that were acknowledged in the first 200 ms of the failover, or after 1.5 s. The wait is the cost of reading a router's own writes: 711bf83 answered at once,
from a cut without the write. Only a new primary can close the write's position. See `journal/read-your-writes.md`, "When to raise".
