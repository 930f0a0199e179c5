# F67: A site that is lost during large writes stalls the other sites' writes

Verdict: fixed. Test: `RequestBuffersTest.unfinishedRequestsOfALostPeerTimeOutTogether`

Found by a model tester of the [limit on arriving requests](X-nodes-buffers-of-all-connections.md), which caused it. With 32 threads per router, small writes of a healthy site waited for 12 to 72 s.

**Cause.** A half-received request kept its reservation for the 12 s of an idle connection. Each waiting connection of the lost router then got its turn, and as long again.

**Fix.** After 2 s of silence within a reserved frame, or when any other connection of that router times out, a node closes all of the router's connections that have or await a reservation.
Requests of up to 1/512 of the heap have a budget of their own, and do not queue behind larger ones.

**Cost.** That budget is another 1/32 of the heap. A connection with a larger request can still wait 2 s for each lost router, until their idle connections time out after 12 s, or behind a router that is slow and alive (see [F83](F83-slow-router-holds-frame-reservations.md)).

The tester's script then showed at most 1.2 s for small writes and 5.3 s for writes of 100 kB, in three runs.
