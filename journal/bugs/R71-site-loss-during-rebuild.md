# R71: A site loss while an emptied node rebuilds stops its shards until the site returns

Verdict: open. Test: `EmptiedReplicaTest.siteLossDuringARebuildStopsWritesForAtMost30Seconds`, expected to fail.

Found by reading (K29), and reproduced by a model tester of consensus.

**Cause.** An emptied replica counts toward no quorum until a primary has verified it, and the two verified replicas that are left elect none.

**Why it is open.** No fix was attempted. It needs voters with a log and no rows, as N58 does; see `journal/log-only-voters.md`.
