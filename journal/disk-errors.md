# Disk errors and forced recovery

**Which errors rebuild a replica.** RocksDB reports EIO as `IOError`, so the node exited at every start. Rebuilding on every
`IOError` was rejected: a descriptor limit or a permission strikes all replicas at once, and three empty disks lose the shard. So any
failed read of an open table file rebuilds, and elsewhere only EIO, EBADMSG, EUCLEAN and ENODATA do. They are matched by their English
text, since neither library exposes errno; with translated messages the node exits and keeps its data. A second rebuild used to delete
the first damaged state, which after a shared disk fault can be the only copy. Now only a verified replica's state replaces it.

**Recovery epoch.** A counter in the log cannot count recoveries whose own entries are lost. Terms already jumped by 2^20 or more, so
the epoch is the term's high bits, raised to the cluster's age so that it also rises from empty disks. Accepted loss counts only in a
later epoch, so nothing is discarded without a change.

**Undecided transactions.** A recovered shard that had lost a PREPARE fenced it, so one healthy shard aborted what another had
committed. Committing whenever the others are prepared was rejected: the usual case is a transaction that never reached the failed
shard. The shard now answers "expired", which decides only after all others have answered, and votes older than 3 s are asked for
again. That is a timing argument: a recovery within the life of a vote, on a participant or a router, could still split an outcome.
[forced-recovery.md](forced-recovery.md) closes that gap.

A vote's lifetime doubles after each expiry, so a fixed delay in `force-recovery` would not close that gap.

**Snapshots and indexes.** A replica releases its retained snapshots when its applied epoch changes, and a router refuses a snapshot whose
shard's epoch has risen, since a holder can be cut off. A unique index that lost entries refuses new keys until it is rebuilt. Treating it as a new
build let a duplicate in, which then failed the rebuild.

**Restored disks.** An unverified replica counts toward all five only for an entry created, or a campaign begun, after its
restart. This costs a cold start one more entry. These tests replay the counterexamples of the replication models:

| Removed rule | Test |
|---|---|
| `REQUIRE_ENTRY_AFTER_RESTART`, `REQUIRE_CAMPAIGN_AFTER_RESTART` | `RestoredDisksTest` |
| `COUNT_ONLY_VERIFIED` | `DiskRuleTest.replicaOnAnOldDiskDoesNotVote`, `acknowledgementsOfAnUnverifiedReplicaDoNotCommit` |
| `VERIFY_WITH_NEW_ENTRY` | `ConsensusTest.replicaIsVerifiedOnlyOnce...`, `proofForAnEarlierProcessOrAReplacedEntryIsIgnored` |
| `CHECK_TERM` | `ConsensusTest.followerDoesNotAcknowledgeThePrimaryOfAnEarlierTerm`, `acknowledgementOfAnEarlierTermGivesNoLease` |
| `REPORT_RECOVERY_STATE` | `ConsensusTest.unverifiedFollowersGiveNoLease` |
| `RESTART_NO_VOTE_TIMER`, `RESTART_TIMER_ON_APPEND` | `ConsensusTest.everyAppendRestartsTheTimeInWhichAFollowerDoesNotVote` |
| `WAIT_AFTER_RESTART` | `ConsensusTest.restartedReplicaDoesNotVoteForALease` |
| `COUNT_FROM_SEND_TIME` | `ConsensusTest.leaseCountsFromTheSendTimeHoweverLateTheAcknowledgement` |
| `FORBID_SITE_MAJORITY` | `TopologyFileTest`; placement is fixed at creation |
| `DEFER_REBOOTS_UNTIL_REPAIRED`, a limit of the design | `DiskRuleTest.acknowledgementsOfAnUnverifiedReplicaDoNotCommit` |

The other rules concern incremental heartbeats, learners, joint configurations and moves, which do not exist yet. The three of
`PartitionModel` belong to moving a primary by connectivity, which is not built either: its first counterexample, a replica that
gets no updates while two sites are cut from each other, still happens.
