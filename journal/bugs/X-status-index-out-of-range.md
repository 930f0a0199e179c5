# X-status: A message with a shard or replica index that is out of range halts the process

Verdict: fixed. Test: `MalformedMessageIT.routerSurvivesReportsWithAnUnknownReplicaOrPrimary`, `routerClosesTheConnectionOfAReportWithAnUnknownShard`

Found by a model, by reading N43's fix. Such a message decodes, and then fails in its handler, which counts as a violated invariant. It takes an authenticated peer with a bug.

Decoding now checks the indexes against the topology, so the connection closes before anything changes: the replica and primary of a report, the shards of a batch of closed positions
(`ClosedPositionBatchTest`), the participants of a commit or PREPARE, the shard and replica of `InDoubt`, and a negative shard of a `ResolveReport`. The last two have no test of their own.
A participant matters most, since it would be logged, and met again by every later primary.

**Second test.** Another model sent eight requests to every replica of a shard, on real processes. Five with an unknown shard or replica closed their connections and stopped nothing.
Three halted nodes: a PREPARE with no participants, one whose participants lacked the receiver's shard, and an offer of a retained snapshot whose source was no peer.
A node now refuses those too, and the same in a commit (`MalformedMessageIT.nodeClosesTheConnectionOfARequestThatDoesNotFitItsShard`). **Cost:** one pass over the participants of each commit.
The second test sent no message to a router.

Values that are in range but false, such as a position far in the future, are still trusted.
