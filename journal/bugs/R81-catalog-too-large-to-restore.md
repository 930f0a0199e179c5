# R81: An archive cannot be restored after many `TRUNCATE`s, or with many tables (K30)

Verdict: fixed. Tests: `StandbyIT`, `RestoreProgramsTest.firstCatalogHasNoTraceOfTablesThatWereDropped`, `stagedObjectsAreHiddenAndClearedUntilProgressIsPublished`

Found by a model tester of backups, on real processes. With 2,000 tables or 5,000 `TRUNCATE`s, a restore into 256 shards failed at its end with "too large for one transaction".

**Cause.** The first publication wrote the whole catalog to every shard in one transaction, with a deletion for every key of every table that the stream had dropped.

**Fix.** Tables, views, statistics and accounts are written beforehand, in single-shard transactions. The program that reads the catalog hides them while a restore has published nothing. Keys that the target never had are not deleted. Dropped ranges are freed 256 at a time. A standby counts catalog changes once for each target shard, and publishes its buffer before a transaction that would overflow it.

**Cost.** Two point reads for each page of a catalog download. A restore that is killed just after it became visible can leave the entries of dropped tables on the disks. Databases and counters are still in the one transaction. A source transaction must still fit the target. Restores already needed a finalized cluster, so the changed programs need no further check.
