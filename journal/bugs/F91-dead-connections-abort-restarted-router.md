# F91: The dead connections of a router roll back transactions of its next process

Verdict: fixed. Test: `RequestBuffersTest.timeoutOfADeadProcessLeavesTheRequestOfItsSuccessorOpen`

Found by a model tester of the core, from a lead. The fix of [F67](F67-lost-router-holds-frame-reservations.md) caused it. A router died without FIN or RST and ran again within 12 s, and its clients sent statements of 4 MB.
About 10 s after the kill, 3 or 4 of 9 transactions got 1213, which blamed a healthy primary (3 of 3 restarts; 0 of 16 transactions when the old connections closed normally).

**Cause.** When any connection of a peer timed out, a node closed all connections with that peer id that had or awaited a frame reservation. A restarted router has the same id.

**Fix.** A silent connection is evidence only against connections that were established before it received its last bytes. Sparing each connection that still receives bytes would not be enough:
one that waits for a reservation has stopped reading. The tester's script then had no error in 25 transactions over three restarts.

**Cost.** One clock read for each read from a socket. If one connection of a live process stalls, the large requests on its older connections are still rolled back with it.
