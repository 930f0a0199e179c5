# T10: The simulator lacks RocksDB, threads, overload and node replacement

Verdict: breaks no promise.

Found by a model, by reading. `journal/details/simulation.md`, "Limits", lists these gaps, and only tests on real processes cover them. A model tester has since run power losses that drop unsynced writes against the shared log,
and lost no write. Scenarios marked `@OneReplicaPerNode` still skip the default layout.
