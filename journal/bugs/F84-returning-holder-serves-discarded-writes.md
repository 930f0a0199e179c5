# F84: An export that resumes after a forced recovery completes with the discarded writes

Verdict: open. Test: `ForcedRecoveryScenarioTest.returningHolderRefusesToScanCutOfDiscardedHistory`

Known issue: a replica that was down during `force-recovery` serves its earlier cut just after it starts, so an earlier export that still runs or is resumed can complete with the discarded writes; do not resume or use an export that was unfinished at a forced recovery, but start a new one.

Found by a model tester of exports, at 72c9a310. A write reached three replicas, and an export retained its cut there. Two stopped, the third lost its disk, and
`force-recovery --accept-data-loss` discarded the write. `export --resume` was running when the two holders started. In 3 of 3 runs it exited with 0 and wrote a manifest,
and all 3,000 rows had the discarded value. The output is a consistent cut, but of the discarded history. An export that was resumed 10 s after the holders' start failed
correctly, as did one at `--rate 5kB`. An export that began after the recovery was correct (4 of 4).

F65 accepted this for a holder that has reached no peer. Here all peers are reachable, and `docs/export.md` promises that the replicas release the earlier cuts.

Cause: `RetainedSnapshots.findOrFail` serves a stored cut from the start of the process. `releaseAfterForcedRecovery` compares the cut's epoch only with the replica's own
applied epoch, which is the old one until the replica catches up. The export knows no epoch: `ShardReader.requireRetryable` keeps trying the holders, although recovered
replicas answer it. The test delays the holder's apply and scans the cut directly; it does not run an export.

No fix has been tried. The one to try: store the epoch of each shard's cut in the job. Before the export writes the manifest, have it get the shard's current epoch from
a confirmed primary, and fail if that is higher. Traps, found by reasoning only:

- The holder's own epoch proves nothing, nor does that of several returning holders. If no primary answers, the export must wait or fail, which costs availability.
- The check must cover shards that were finished before `--resume`, and must use the cut's epoch, not one that is read at the resume.
- The job's format needs a new version, and an older job has no epoch.
- Positions and log indexes cannot replace the epoch: the discarded history uses the same indexes (F65).
- A check in the export leaves this test failing, and leaves other readers of retained snapshots exposed. The test passes only if a restarted holder refuses stored cuts until
  it has confirmed the epoch. That refusal must be retryable and must not be `SNAPSHOT_UNAVAILABLE`, which the export counts as a lost cut. It must not release a valid cut
  (`restartKeepsCutRetainedAfterRecovery`). It stops exports from a restarted holder without a quorum, and misses a holder that was partitioned but never restarted.
