# R57: A REPLACE of a few uncached rows never ends

Verdict: fixed. Test: `RowLoaderTest.dryRunSeesItsOwnDeletions`

Found by a model tester of replication. A `REPLACE` of 8 rows after a restart never returned, and four of them took all of a node's threads for the disk reads of transactions.

**Cause.** A dry run ignored writes, and `REPLACE` deletes duplicates until none is left. Nothing bounded a dry run.

**Fix.** `DryRunView` applies the program's writes to its later reads of single keys. It also ends any program after 262,144 reads, or 8 MiB of new rows.

**Cost.** A dry run keeps its writes in memory until it ends.
