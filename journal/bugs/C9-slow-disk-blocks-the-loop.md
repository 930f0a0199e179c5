# C9: One slow disk makes the reads of its site time out

Verdict: not reproduced. Test: `SlowHostScenarioTest.nodeWhoseLoopIsMostlyBlockedFailsNoRequest`

Found on 711bf83 by a model that limited a real disk to 50 IOPS. Tried in the simulator only: for 40 s, a site's only replica ran for 25 ms between pauses of 100 to 1,500 ms. No read failed,
and the slowest took 252 ms, because the router sends reads elsewhere.

That does not clear the real case. The simulator has no RocksDB and no queue of reads that each wait for the disk, and old log entries are still read on the loop.
