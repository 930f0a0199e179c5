# R28: An export's `primary_key` is not the declared key

Verdict: fixed. Test: `IncrementalExportIT.incrementAfterRandomWritesAndDdlIsRefusedOrGivesTheNewerExport`

Found by a model tester of exports. With `PARTITION BY KEY (buyer_id)` the manifest's key had that nullable column, so a merge kept deleted rows. With `PRIMARY KEY (reference(12))`, a change beyond the prefix was an `update`, and the merge kept the old row.

**Cause.** `TablePlan` and `ExportProgram` used the stored key, which has the shard key and hidden prefix columns.

**Fix.** Both use the columns of the declared key. A row that changes its shard remains a `delete` and an `insert`, since no node sees both halves; the manual says so.

**Cost.** Nodes of cluster version 7 compare only the prefix, so `--since` refuses a key with a prefix until the upgrade is finalized.
