# C10: Reads time out after a site loss on slow disks

Verdict: not reproduced. Test: `SlowHostScenarioTest.siteLossOnSlowDisksFailsNoRequest`

Found on 711bf83 by a model that limited all disks to 500 IOPS. Tried in the simulator only: a site crashed while every disk had a latency of 50 or 300 ms. No request failed, and the slowest write took 3.6 s.

That covers slow syncs, and not the likely cause: cold caches, with more reads than the disks can serve. Simulated reads cost no time.
