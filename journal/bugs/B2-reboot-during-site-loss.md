# B2: A reboot during a site loss stops shards until the site returns

Verdict: partly fixed. Test: `SpareVoterTest`, `SpareVoterIT`, `SiteLossMaintenanceIT`; `UndetectableFaultTest.shardSurvivesARebootBeforeItsSpareVotes` is expected to fail

A [spare voter](../spare-voter.md) ends it for one host that keeps its disk, from 15 s after the site loss. It replaces the fix for clean reboots below.

Found by a model that injected faults on real machines.

**Why three voters cannot outlast a power loss.** While the host is down, two of five replicas are no quorum, and the other three may be running behind a partition. After the reboot, its disk may be a restored one. A write on the lost site's two
replicas and that disk would then be lost if it counted, which `DiskRuleTest.replicaOnAnOldDiskDoesNotVote` shows.

**`cluster down` is fixed** (`SiteLossMaintenanceIT`). It keeps the rollback-detection record, so a stopped node rejoins as a crashed one does. That had been rejected because the deleted record made a return from another machine safe, which instance numbers now do ([L3](L3-node-returns-to-first-machine.md)). Stopping the last process of a local cluster still deletes the records. The cost is a few files in `/dev/shm` until the next reboot.

**A clean reboot is fixed.** The two remaining peers confirm that the node has been in no quorum since it stopped. [clean-reboots.md](../clean-reboots.md) has the rule, its limits and its cost.

**A wrong image used up the confirmation** (a lead of a model tester; `CleanRebootTest.currentDiskRejoinsAfterAnOutdatedImageWasRefused` fails without the fix). After a start on an outdated image, the witnesses also refused the current disk,
because any answer ended their confirmation. A refusal now ends it only if the replica has its rollback-detection record, since only then does a refusal verify it. The status gives each witness's reason. Both changed messages are of cluster version 8.

Known issue: If a host reboots or loses power in the first 15 s of a site loss, or two surviving hosts do so together, their shards that had three replicas left refuse requests until the site returns. Replace the lost nodes with `cluster replace-node`, or accept the risk of `cluster force-recovery`.
