# F83: A router behind a slow link blocks the other sites' writes

Verdict: fixed. Test: `RequestBuffersTest.unfinishedRequestsOfASlowPeerLeaveHalfOfTheLimitToOtherPeers`

Found by a model tester of the fix of [F67](F67-lost-router-holds-frame-reservations.md). While one router sent eight rows of 12 MB at 300 kB/s each, a healthy site's write of 3 MB, and the small writes on its connection, waited for 40 s.

**Cause.** One peer could reserve the whole [budget for arriving requests](X-nodes-buffers-of-all-connections.md), and all peers shared one FIFO queue. A frame that still receives bytes does not time out.

**Fix.** One peer may reserve half of the budget, or one frame. Other peers' frames pass its waiting ones. The order is otherwise FIFO, so large frames do not starve.

**Cost.** A single router has half as many large requests in transfer at once. A request still waits, without a timeout, if it does not fit beside the slow reservations: with two slow routers if it comes from another site, or when a request exceeds half of the budget (1/32 of the heap).

The tester's script then showed at most 0.9 s for small writes and 0.3 s for writes of 3 MB, in one run.
