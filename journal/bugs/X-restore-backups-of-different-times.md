# X-restore: A whole cluster that is restored from backups of different times keeps half of a transaction

Verdict: partly fixed. Test: `RestoredShardScenarioTest.restoreReportsAPartialTransactionOnlyIfAShardLacksIt`; `backupsOfDifferentTimesRestoreNoPartialTransaction` is expected to fail

A model tester's lead; reproduced on real processes. Each of the six nodes of four shards was paused and copied in turn. Before each copy, one `UPDATE` changed all 24 rows, and a table was created.
After all copies were restored, `cluster status` exited with 0, and 13 rows had the last `UPDATE` and 11 the one before (2 of 2). With copies taken after all nodes had stopped, all 24 had the last (1 run).
No difference of catalogs showed: the last table accepted ten inserts and a count, and a further `CREATE TABLE` worked. Other DDL was not tried.

**Cause.** Each shard continues from the newest copy among its nodes, and shards have different nodes. A shard whose copies all precede the transaction has no trace of it, and the others have resolved it.

The manual does not permit this restore. It assumes at most two old disks for each shard ([L2](L2-three-restored-replicas.md)), and its only restore of a whole cluster, the way back from an upgrade, uses copies
taken when all hosts have stopped. It named only lost writes as the effect; `deployment.md` now names this one too.

**No fix restores the transaction.** The missing half is on no disk, and the other half has overwritten the rows that an undo would need.

**It is now detected.** Each shard stores the positions around its last eight outages ([R172](R172-detection-misses-close-copies.md)), and its last commit with each other shard (`SharedCommits`). The reports with which primaries confirm RESOLVEs carry the outage.
Every PREPARE lies between its transaction's id and its commit. If both are within a participant's outage, that participant has no PREPARE, so a report is never false.
The primary logs both shards and raises `node_partial_transactions_total`, which `cluster status` and an alert show until its process restarts.

It misses a transaction that began to commit before the older copy was taken, unless a later one shares the two shards. It can also miss one whose positions the older shard uses again before it hears of the later clock. A later election does not hide the gap from a shard that starts late (`shardThatStartsAfterALaterElectionStillReportsAPartialTransaction`), but eight further gaps or 10 minutes do. It says nothing about a shard after its forced recovery, which announces the loss itself.

**Cost.** Two keys in each engine, and 16 bytes for each recent outage in a report, with cluster version 8. After an unverified start a primary asks for the reports that it lacks.
