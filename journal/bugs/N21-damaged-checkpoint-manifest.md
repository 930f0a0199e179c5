# N21: A damaged checkpoint MANIFEST gives an export with half a transaction

Verdict: fixed. Test: `RetainedSnapshotTest.checkpointIsRestoredOnlyWithItsWholeManifest`

Found by a model tester of backups. After a holder's MANIFEST lost its last 32 bytes and the node restarted, an export completed with one shard's rows from before the cut.
The tester suspected the same of a received copy, and the test confirmed it.

RocksDB takes a damaged last record for a torn write, and opens without that record's table. A live engine replays the log; a checkpoint has none. The last write to a checkpoint is now a marker key,
and a restart deletes a checkpoint that lacks it. Tables enter the MANIFEST in the order of their writes, so the marker proves all earlier ones.

Storing RocksDB's last sequence number was rejected on paper: the record of an earlier background flush can already carry it.

Cost: the description has version 3. Checkpoints of earlier releases have no marker, and get [another check](X-export-old-checkpoint-is-unchecked.md).
