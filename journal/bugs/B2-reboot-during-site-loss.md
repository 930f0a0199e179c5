# B2: A reboot during a site loss stops shards until the site returns

Verdict: open. Test: `UndetectableFaultTest.shardSurvivesARebootWhileASiteIsDown`

Found by a model that injected faults on real machines.

**Why no fix exists.** While the host is down, two of five replicas are no quorum, and the other three may be running behind a partition. After the reboot, its disk may be a restored one. A write on the lost site's two
replicas and that disk would then be lost if it counted, which `DiskRuleTest.replicaOnAnOldDiskDoesNotVote` shows.

**Rejected.** `cluster down` could keep the rollback-detection record, so that a stopped node rejoins as a crashed one does. But a planned stop is how a node's disk is moved to another machine, and
the deleted record is what makes a return from there safe (L3). That would exchange an outage for a lost write.

Known issue: If a host reboots or is stopped with `cluster down` while a site is down, its shards that had three replicas left refuse requests until the site returns. Replace the lost nodes with `cluster replace-node`, or accept the risk of `cluster force-recovery`.
