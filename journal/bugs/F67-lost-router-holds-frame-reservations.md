# F67: A site that is lost during large writes stalls the other sites' writes

Verdict: fixed. Test: `RequestBuffersTest.unfinishedRequestsOfALostPeerTimeOutTogether`

Found by a model tester of the [limit on arriving requests](X-nodes-buffers-of-all-connections.md), which caused it. With 32 threads per router, small writes of a healthy site waited for 12 to 72 s.

**Cause.** A half-received request kept its reservation for the 12 s of an idle connection. Each waiting connection of the lost router then got its turn, and as long again.

**Fix.** After 2 s of silence within a reserved frame, a node closes all connections of that router that have or await a reservation.

**Cost.** Other routers' connections with a large request can still wait those 2 s, or behind a router that is slow and alive.
