# R147: After a forced recovery, one duplicate fails the rebuild of a table's other indexes

Verdict: fixed. Test: `CatalogRepairTest.duplicateInAUniqueIndexDoesNotFailTheRebuildOfOthers`

Found by a model tester of the operator's tools. The other indexes stayed unreadable until `DamagedIndexRebuilder` repeated them, a minute or more later. Another unique one refused new keys meanwhile.

**Cause.** The repair started one job for all indexes of a table.

**Fix.** Each unique index has its own job, and the others share one.

**Cost.** One scan of the table for each unique index.
