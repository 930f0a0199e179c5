# N28: A dump reads the id counter outside its snapshot

Verdict: fixed. Test: `DumpSnapshotTest.snapshotKeepsNextIdAfterLaterDdl`, `DumpSnapshotTest.snapshotReadsNextIdWithoutFreshReplica`

Found by a model tester of backups. After a `TRUNCATE` or `DROP` during the dump, the restored table reused ids. In a partition, a dump with an intact snapshot failed with 9001.

## Cause

`SHOW CREATE TABLE` took the table from the snapshot's catalog, and its counter from a new cut. There the counter was deleted or reset, or no replica was fresh enough.

## Fix

A long snapshot reads the counters through its own session.

## Cost

None known. After a later reset, the value is the end of the reserved range instead of the exact next id.
