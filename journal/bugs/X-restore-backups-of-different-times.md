# X-restore: A whole cluster that is restored from backups of different times keeps half of a transaction

Verdict: open. Test: `RestoredShardScenarioTest.backupsOfDifferentTimesRestoreNoPartialTransaction` (expected to fail)

A model tester's lead; reproduced on real processes. Each of the six nodes of four shards was paused and copied in turn. Before each copy, one `UPDATE` changed all 24 rows, and a table was created.
After all copies were restored, `cluster status` exited with 0, and 13 rows had the last `UPDATE` and 11 the one before (2 of 2). With copies taken after all nodes had stopped, all 24 had the last (1 run).
No difference of catalogs showed: the last table accepted ten inserts and a count, and a further `CREATE TABLE` worked. Other DDL was not tried.

**Cause.** Each shard continues from the newest copy among its nodes, and shards have different nodes. A shard whose copies all precede the transaction has no trace of it, and the others have resolved it.

The manual does not permit this restore. It assumes at most two old disks for each shard ([L2](L2-three-restored-replicas.md)), and its only restore of a whole cluster, the way back from an upgrade, uses copies
taken when all hosts have stopped. It named only lost writes as the effect; `deployment.md` now names this one too. The code is unchanged, and does not detect it.
