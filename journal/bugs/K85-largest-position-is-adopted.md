# K85: A process adopts a position of `Long.MAX_VALUE` from a peer

Verdict: fixed. Test: `MalformedMessageIT.routerRefusesAValidReportWithTheLargestPosition`, `nodeRefusesAValidRequestWithTheLargestPosition`

Found by a model, by reading. On real processes, a router accepted a well-formed report with that position, and a node such a request. By reading, the clock then overflows within a nanosecond, and positions no longer order anything.
Only a defective or hostile member can send one.

**Cause.** `PositionClock.observe` takes any higher position, and no decoder checked its range.

**Fix.** The four decoders of a sender's clock use `PositionClock.readPosition`. A position below 0, or above three quarters of the range (the year 2189), is a malformed message, which closes the connection.

**Rejected.** A limit on the size of a jump: [an empty node must adopt the position of a cluster of any age](X-replication-future-position.md).

**Not covered.** A member that sends a position just below the limit, or false positions in a message's body, can still stop the cluster. Members are trusted.

**A test that tested less than it said.** The reports of `routerSurvivesReportsWithAnUnknownReplicaOrPrimary` lacked the batch's closed position, so they were decoded at a wrong offset. They have it now.

**Cost.** Two comparisons for each message.
