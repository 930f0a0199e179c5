# F90: A forwarded KILL QUERY interrupts a statement that follows its 9004

Verdict: fixed. Test: `RemoteKillIT.killQueryWithUnknownOutcomeSparesLaterStatement`

A model's lead, by reading [F56](F56-kill-reaches-another-router.md)'s fix. A model tester of clients reproduced it with a partition, in 3 of 3 runs. In the test, a router was paused, and eight `KILL QUERY` statements for its connections got 9004 on another router.
Each connection then sent an `UPDATE` that had to wait for a lock. After the resume, six of the eight failed with 1317. A first attempt without the lock showed nothing.

**Cause.** The request stayed in the paused router's socket, and named only a connection.

**Fix.** The sender first asks for the receiver's monotonic time. It sends the request only if the `KILL` is still waiting, with that time, and the receiver spares a command that started later.
A deadline in the request would need the two clocks to agree, and would not cover a 9004 that a closed connection causes early.

A late `KILL` of a whole connection still closes it, which its unknown outcome permits.

**Cost.** A second round trip between the routers, and a changed message. A command that starts during that round trip is not interrupted, as if the `KILL` had arrived just before it.
