# R91: A drain fails SQLAlchemy's requests despite `pool_pre_ping`

Verdict: fixed. Test: `ClientGateTest.refusedPingGetsNoErrorPacket`

Found by a model tester of applications. 5 of 10 requests on a pool of 5 failed with 1053.

**Cause.** A refused ping got an error packet, and SQLAlchemy takes only a few codes for a disconnect.

**Fix.** The router closes the connection without an answer. In the tester's script, 0 of 10 requests failed.

**Cost.** A failed ping no longer names its reason. The next login does.
