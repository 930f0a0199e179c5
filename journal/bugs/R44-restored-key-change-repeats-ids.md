# R44: A key change that is restored into another shard count repeats ids (K8)

Verdict: fixed. Test: `StandbyIT`

Found by reading, and shown on real processes by a model tester of backups. The source had generated ids to 100, and the target generated 11.

**Cause.** The copy's id is congruent to the table's only modulo the source's shard count. On the target, the two counters were on different shards, and the new one started empty.

**Fix.** In that case the completing transaction first locks and reads the old counter, and writes it with the catalog. It uses existing programs, so it needs no cluster version.

**Cost.** One round trip in such a completion.
