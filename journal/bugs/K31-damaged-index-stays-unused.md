# K31: A non-unique index whose rebuild was interrupted stays write-only

Verdict: fixed. Test: `CatalogRepairTest.abandonedRebuildOfANonUniqueIndexIsRepeated`

Found by a model that read the restore. It was not run on real processes: the test abandons the rebuild, which leaves the same catalog as a restore of that moment.

**Cause.** Routers repeated only the rebuilds of unique indexes. The loss of the repairing router had the same effect as a restore.

**Fix.** `DamagedIndexRebuilder` repeats all of them. For a non-unique index it first checks that the checkpoints have stopped, so that routers do not all rebuild a large one.

**Cost.** The rebuild starts one to three minutes after the restore.
