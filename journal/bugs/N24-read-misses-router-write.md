# N24: A read misses its router's write after a stall (W4)

Verdict: fixed. Test: `RouterWritesScenarioTest.guaranteeHoldsWhileAShardWithAPrimaryStalls`, `restartedRouterThatCannotReachAPrimaryMissesNoWrite`

Found by a model tester of client histories, under CPU starvation with no fault. The miss in a real failover is [W3](W3-read-misses-router-write-in-failover.md), whose fix removed the limit on cuts, and with it the detection of failovers that is described below.

## Cause

The router inferred a failover from its own site's *applied* position: a stall of 1 s, or of 200 ms if the primary's tracker was silent. It then stopped
raising cuts to its own writes. A restarted router had the same flaw: after 2 s it accepted a strong cut that lacked a primary's answer.

## Fix

Replicas report the highest position that they have *received*. A shard is in a failover only while that stands still on all of them, no replica
claims the primary role, and a majority reports or is down. A starting router serves strong reads until its start cut is complete, or until the staleness bound covers
all writes from before its start. The simulator's checker lost its exemption for restarted routers.

Waiting for the followers' leases to expire would also cover a primary that is paused for 400 to 800 ms and then continues. An earlier attempt did that, and 27 reads
of `ResilienceScenarioTest` then waited where it allows 6. So a primary that is silent for 400 ms counts as failed.

## Cost

Beside a slow shard, reads of recent writes wait or get 9001. A report is 8 bytes longer. For its first round trip a router uses no cache, and for up to 5.2 s
it refuses reads of a shard whose primary it cannot reach.

## A bug of the fix

With `-Dcellgate.raiseWhenClosed`, a read waited without end if no majority reported: that wait had relied on every stall becoming a failover. Simulator seed 1488 showed it. The wait now
has the read's timeout (`RouterWritesScenarioTest.readThatWaitsForClosedPositionsEndsWhenNoReplicaReports`).

A model tester of the fix found a remaining miss: with the primary's tracker down, a pause of 300 ms counted as a failover, since the primary had long looked silent. If it has sent entries since its
last report, the stall itself must now last 500 ms (`guaranteeHoldsThroughAShortPauseOfAPrimaryWhoseTrackerIsDown`). Requiring that of every silent primary failed `ResilienceScenarioTest`.
