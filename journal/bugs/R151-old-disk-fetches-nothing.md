# R151: A replica with an old disk fetches no log without a primary

Verdict: partly fixed. Test: `EmptiedReplicaTest.replicaWithAnOldDiskFetchesTheWriteAndStaysUnverified`; `replicaWhoseOldDiskEndsInAReplacedEntryFetchesTheWrite` is expected to fail

Found by a model tester of consensus, on real processes. Site b was down, the replica in site c was restored from an earlier copy, and site a was lost 25 s later. `force-recovery` lacked an acknowledged row, which an empty disk would have kept.

**Cause.** The fix of [R10](R10-emptied-replica-copies-nothing.md) let only an emptied replica fetch.

**Fix.** An unverified replica fetches too, and stays unverified. It is served only if the source's log is known to have its commits, since a copy replaces its data.

**What remains.** An old log that ends in an entry which the source lacks is not extended, unless the source has purged that index. Only a primary may truncate a log: that entry may be the committed one.

**Cost.** After a power loss, lagging replicas start to catch up before the shard has a primary.
