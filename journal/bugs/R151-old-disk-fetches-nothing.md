# R151: A replica with an old disk fetches no log without a primary

Verdict: fixed. Test: `EmptiedReplicaTest.replicaWithAnOldDiskFetchesTheWriteAndStaysUnverified`, `replicaWhoseOldDiskEndsInAReplacedEntryFetchesTheWrite`, `uncommittedEntryOfALaterTermReplacesNoEntry`

Found by a model tester of consensus, on real processes. Site b was down, the replica in site c was restored from an earlier copy, and site a was lost 25 s later. `force-recovery` lacked an acknowledged row, which an empty disk would have kept.

**Cause.** The fix of [R10](R10-emptied-replica-copies-nothing.md) let only an emptied replica fetch.

**Fix.** An unverified replica fetches too, and stays unverified. It is served only if the source's log is known to have its commits, since a copy replaces its data.

An old log that ended in an entry which the source lacks was at first not extended, on the wrong guess that only a primary may truncate. It is now replaced if the source knows a commit of a later term than the old log's last entry.
Every later primary has that commit, so the entry can never commit. That covers every acknowledged write that the old log lacks behind such an entry: it is of a later term, whose primary served only after its first commit.
Without that condition the entry may be the committed one, and the third test fails. The entries of a fork are never replaced this way.

**Cost.** After a power loss, lagging replicas start to catch up before the shard has a primary. One more field in `LogResponse`, a message of cluster version 8. The replacement ran only in the simulator.
