# F84: An export that resumes after a forced recovery completes with the discarded writes

Verdict: partly fixed. Test: `ExportRecoveryIT`, `ForcedRecoveryScenarioTest.returningHolderRefusesToScanCutOfDiscardedHistory`, `ForcedRecoveryScenarioTest.longSnapshotFailsOnAHolderThatRestartsInItsRoutersIsolatedSite`

Found by a model tester of exports, at 72c9a310. A write reached three replicas, and an export retained its cut there. Two stopped, the third lost its disk, and
`force-recovery --accept-data-loss` discarded the write. `export --resume` was running when the two holders started. In 3 of 3 runs it exited with 0 and wrote a manifest,
and all 3,000 rows had the discarded value. The output is a consistent cut, but of the discarded history. An export that was resumed 10 s after the holders' start failed
correctly, as did one at `--rate 5kB`. An export that began after the recovery was correct (4 of 4).

F65 accepted this for a holder that has reached no peer. Here all peers are reachable, and `docs/export.md` promises that the replicas release the earlier cuts.

**Cause.** A holder served a stored cut from the start of its process, and compared the cut's epoch only with its own applied epoch, which is the old one until it catches up.
The export knew no epoch. So it also completed from a holder that was paused or cut off, and with a shard that it had finished before the recovery.

**Fix.**

- A holder returns the cut's epoch when it retains it, and the job stores it. After the last read of any worker and before the manifest, `RecoveryCheck` asks all replicas of every shard
  for the epoch of their last log entry. It needs three verified replicas or all five, as an election does, and fails the export if one has a higher epoch.
  A job of version 1 gets the cut's epoch from the holders. If none of those that answer holds the cut, 0 is assumed.
- A restarted replica refuses reads of its cuts, with the retryable `NOT_FRESH`, until it has applied one freshness proof. By then it has applied any earlier recovery.
- A router compares a long snapshot with the epoch that its holder returned, instead of its own at that time, and does so again at each retry and reply.

**Not chosen.** Asking a primary for the epoch: the quorum gives the same answer, and also in a failover. Requiring a current proof for every page: a lagging holder could then serve
no export, and a cut-off site no dump, and finished shards would still need the check.

**What no fix can detect.** A long snapshot goes on while its router and a holder that never stopped are both cut off from the recovered replicas, or until the first reports after both were paused.
Their inputs are those of a site's partition, through which a dump is promised to continue. The runbook requires that such a node is stopped before the recovery, and it then refuses.
`longSnapshotFailsOnAHolderThatKeepsRunningInItsRoutersIsolatedSite` shows it, and is expected to fail.
A recovery that follows the export's check is one after a complete export.

**Cost.** Protocol 5 and job version 2. An export that reaches no quorum of some shard, as from a cut-off site, or with a site down and a third replica unverified, writes its files but no manifest;
`--resume` completes it later. A holder that restarts while its shard has no primary serves neither exports nor long snapshots until it has one. The export learns of a recovery
of a finished shard only at its end.
