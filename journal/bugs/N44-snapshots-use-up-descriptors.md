# N44: Long snapshots use up the descriptors, and nodes exit

Verdict: fixed. Test: `CheckpointDescriptorsTest`. [M001](M001-named-cuts-fail-on-256-shards.md) replaced the fix below.

Found by a model tester of stress. At 256 shards, 24 to 36 long snapshots reached a limit of 20,000 descriptors, and nodes of two sites exited.

**Cause.** Each holder turned its cut into a checkpoint, an open RocksDB of up to 32 descriptors, under a quota per replica and not per node.

**Fix.** `CheckpointDescriptors` reserves a checkpoint's descriptors before it is opened, and releases them once it is closed. Only exports may use more than a third of
the budget; a SQL snapshot then stays in memory. Such a cut had no disk budget, so every later write of its shard now counts against it. At a start, stored checkpoints
beyond the budget are deleted. The tests use the budget's own interface, so they were not run against the old code; the reproduction on real processes was.

**Cost.** A snapshot that stays in memory does not survive the restart of its holder. An export beyond the budget fails.
