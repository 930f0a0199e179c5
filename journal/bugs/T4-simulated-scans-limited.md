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

No seed reported a wrong answer, but those that stop early check no history. The node of seed 12 does not spin: its trace shows about 1,000 messages a second for each of its 213 replicas,
while clients retry long snapshots that one full replica refuses, and each attempt reaches every shard. The limit counts a process, whatever it hosts. Seed 7 was not traced.
The checker's samples, which were once left out of the count, no longer exist.
