# R10: A write whose only remote replica is emptied stays in one site

Verdict: partly fixed. Test: `EmptiedReplicaTest.forcedRecoveryAfterTheLossOfSiteAKeepsTheWrite`; `emptiedReplicaFetchesTheWriteFromARebootedSite` is expected to fail.

Found by reading (K38), and reproduced by a model tester of consensus. Site b was down, the replica in site c got an empty disk, and site a was lost 20 s later. `force-recovery` then lacked an acknowledged row.

**Cause.** Two verified replicas elect no primary, and only a primary sent entries or offered a copy.

**Fix.** After 3 s without a primary, an emptied replica asks a candidate with a newer log for its entries (`LogFetcher`). A verified one sends them, uncommitted ones too, or offers a copy in place of purged ones (`LogSource`).
The receiver only extends its log, acknowledges nothing and still counts as empty. Delayed appends of a deposed primary have the same effect, so no quorum rule changes. `force-recovery` then finds the write in the newest log.

No log is served while histories are known to differ, a loss is accepted, or three replicas are empty. A copy could then undo the operator's choice of a history.

**What remains.** The write is lost if site a fails before the copy ends, or if both of its replicas were unverified. The shard still has no primary (R71), and the loss of site a still needs a forced recovery.

**Cost.** Two messages of cluster version 8. Until the upgrade is finalized, nothing is copied. The copy is urgent, so it does not yield to requests.
