# K91: The catalog repair after a forced recovery can get 1197

Verdict: open. Test: `LargeRepairScenarioTest.repairRestoresManyLostTables` (expected to fail)

Found by a model, by reading, and then shown in the simulator with a limit of 48 KiB for a cross-shard transaction. After a shard lost 16 tables with comments of 1,000 bytes, the repair succeeded. With 64 it got 1197.
It was not run on real processes, whose limit is far higher.

**Cause.** `CatalogRepair` is one transaction, and writes every catalog entry that a recovered shard lacks. [`DROP DATABASE`](X-schema-large-drop-exceeds-prepare-budget.md) meets the same limit.

No fix was built. A repair in several transactions would leave a shard with a catalog of no generation, which each later step would have to recognize.
