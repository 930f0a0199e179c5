# X-recovery: A replica that reopens after EIO is unverified, so with a site down its shard has no primary

Verdict: fixed. Test: `MediaErrorElectionIT.reopenedReplicaIsPrimaryOnlyIfNoOtherCanBe`

A lead of a model, which another model reproduced on real processes. Two of five nodes with three replicas each were down, and one engine of a third returned EIO for a moment.
The replica reopened with all its data, but its shard had no primary 90 s later. With one replica per node it had one, since the whole node reopens and checks its rollback-detection record.

**Cause.** A media error used `NodeReplication.stopReplica`, which also withdraws the replica's verification, as a conflict and a rebuild need.

**Fix.** `suspendReplica` leaves the record as it is, so the replica restarts as after a crash of its process. No quorum rule changes. Its term, vote and entries are in the node's log,
which stays open, and all are durable before it restarts. An engine that is older than the start of that log is rebuilt. A clock alarm meanwhile clears the record of a stopped replica too,
and a rebuild clears it before it discards the log.

The test had skipped the election for nodes with several replicas. It now requires it.

**Cost.** None.

A second model read the two changed tests, `MediaErrorElectionIT` and F84's former expected failure. Both only gained requirements.
