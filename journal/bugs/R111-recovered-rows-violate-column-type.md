# R111: After a forced recovery, rows that a completed MODIFY ruled out give wrong answers

Verdict: fixed. Test: `CatalogRepairTest.undoesRestrictionsThatRecoveredRowsCanViolate`

Found by a model tester of the operator's tools. A shard was recovered from a log that preceded an `UPDATE` and a `MODIFY`. `IS NULL` then missed its NULLs, and a prepared statement returned 705032704 for 5000000000.

**Cause.** The repair gave the shard the newest definition. A change that keeps the stored text is checked only by its job, so nothing checked the old rows.

**Fix.** The repair makes such a column nullable again, and gives it the older type if that holds all values of the newer one. Otherwise, as from signed to unsigned, it adds a conversion, so that a read of a bad value fails as in K44.
A checking conversion for every case was simpler, but cannot refuse NULL, and would leave the usual migration's rows unreadable.

**Left.** A `CHECK` or foreign key that the shard lost is not validated again; the runbook has the operator reconcile.

**Cost.** The operator repeats the `MODIFY`.
