# B5: A router that is cut off keeps its clients

Verdict: fixed. Test: `CutOffRouterTest.closesConnectionsExceptOfAdministratorsAndSnapshots`

Found by a model that injected faults on real machines. Statements failed with 9001, but pings succeeded, so a pool that listed all routers stayed on the isolated one.
Drivers move only after an error of SQLSTATE class 08.

A router that has had no readable replica of any shard for 5 s now closes its connections, and refuses logins with 1053 (`08S01`). Replicas stay readable for 5 s without a primary,
so that is about 10 s into a partition. One lost shard must not close every router, and the router's own pause restarts the delay (`CutOffRouterScenarioTest`).
Administrators and `WITH CONSISTENT SNAPSHOT` transactions keep their connections. A wrong password gets the same 1053, so the error does not reveal who is an administrator.

**Cost.** If the whole cluster serves no read for 5 s, applications get connection errors instead of 9001 and 9003. An application that connects as an administrator still stays.
A destroyed host sends nothing, so only the client's timeouts end those connections.
