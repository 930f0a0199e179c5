# T4: Simulated SQL statements were limited to 8 shards after a failure

Verdict: breaks no promise.

Found by a model, in the history. The check that failed limits events per second, and asserts nothing about results. The polling that exceeded it is bounded, and was tried on real processes (C17).

The limit cannot be removed yet. `bin/simulate --shards 256 --nodes-per-site 2 --count 12`, with and without it:

| Seed | With the limit (b66c7a11) | Without (with the fix of W3) |
|---|---|---|
| 1, which the test suite runs | Passes | A router exceeds 100,000 events in a second |
| 7 and 12 | A node exceeds 100,000 events in a second | The same |
| 5 | CREATE TABLE exceeds the seed's limit of 8,192 bytes for a cross-shard transaction | The same |
| The other eight | Pass | Pass |

No seed reported a wrong answer, but those that stop early check no history. Whether the nodes of seeds 7 and 12 spin, or only need that many events for 213 replicas, has not been examined.
The checker's samples, which were once left out of the count, no longer exist.
