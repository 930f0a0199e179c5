# R71: A site loss while an emptied node rebuilds stops its shards until the site returns

Verdict: fixed. Test: `EmptiedReplicaTest.siteLossDuringARebuildStopsWritesForAtMost30Seconds`, `LogGapTest`.

Found by reading (K29), and reproduced by a model tester of consensus.

**Cause.** An emptied replica counted toward no quorum until a primary had verified it, which needed the whole copy. The two verified replicas that were left elected none, and a copy needs a primary.

**Fix.** It [stores new entries after a gap](../log-only-voters.md), and is verified by the first of them. On real processes a site loss then stopped writes for 2.6 s, in one run. The simulator's tests are deterministic.

**Cost.** Two log records and four messages in cluster version 8, and disk space for the writes during a copy. The limits that remain are those of [N58](N58-site-loss-waits-for-state-transfer.md).
