# R10: A write whose only remote replica is emptied stays in one site

Verdict: fixed. Test: `EmptiedReplicaTest.forcedRecoveryAfterTheLossOfSiteAKeepsTheWrite`, `EmptiedReplicaTest.emptiedReplicaFetchesTheWriteFromARebootedSite`

Found by reading (K38), and reproduced by a model tester of consensus. Site b was down, the replica in site c got an empty disk, and site a was lost 20 s later. `force-recovery` then lacked an acknowledged row.

**Cause.** Two verified replicas elect no primary, and only a primary sent entries or offered a copy.

**Fix.** After 3 s without a primary, an emptied replica asks a candidate with a newer log for its entries (`LogFetcher`). One that has data, verified or not, sends them, uncommitted ones too, or offers a copy in place of purged ones (`LogSource`).
The receiver only extends its log, acknowledges nothing and still counts as empty. Delayed appends of a deposed primary have the same effect, so no quorum rule changes. `force-recovery` then finds the write in the newest log.

No log is served while histories are known to differ, a loss is accepted, or three replicas are empty. A copy could then undo the operator's choice of a history.

**What no fix can change.** The write is lost if site a fails before the copy ends. When the disk in site c is emptied, site a has the only copies, and no message leaves it in no time.
Only a commit that waits for all three sites would avoid that, and it could not commit while site b is down. The loss of site a still needs a forced recovery.

**A lead that did not hold.** An emptied replica does fetch the abandoned log of two replicas that missed a forced recovery. It counts as empty, so that log wins no election, and the recovered replicas keep their writes
(`logOfReplicasThatMissedAForcedRecoveryDisplacesNoRecoveredWrite`).

**Cost.** Two messages of cluster version 8. Until the upgrade is finalized, nothing is copied. The copy is urgent, so it does not yield to requests.
