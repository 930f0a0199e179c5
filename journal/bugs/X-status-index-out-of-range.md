# X-status: A message with a shard or replica index that is out of range halts the process

Verdict: fixed. Test: `MalformedMessageIT.routerClosesTheConnectionOfAReportWithAnUnknownReplica`

Found by a model, by reading N43's fix. Such a message decodes, and then fails in its handler, which counts as a violated invariant. It takes an authenticated peer with a bug.

Decoding now checks the indexes against the topology, so the connection closes before anything changes: the replica and primary of a report, the shards of a batch of closed positions
(`ClosedPositionBatchTest`), the participants of a commit or PREPARE, the shard and replica of `InDoubt`, and a negative shard of a `ResolveReport`. The last two have no test of their own.
A participant matters most, since it would be logged, and met again by every later primary.

Values that are in range but false, such as a position far in the future, are still trusted.
