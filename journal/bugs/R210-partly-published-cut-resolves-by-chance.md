# R210: The name of a partly published cut resolves by chance

Verdict: fixed. Test: `NamedCutScenarioTest.nameResolvesOnEveryLookupOnceOneShardHasPublishedIt`

A model tester of [R175](R175-name-resolves-to-failed-attempt.md)'s fix suspected it by reading. In the simulator, with the name published on one shard, some of 20 lookups got 9006. No real `cuts create` was killed.

**Cause.** A `cuts create` that is killed while it publishes leaves the name on only some shards, and holders take a name only from their own shard's peers. A router asks one random shard.

**Fix.** A router that finds the cut pending asks the replicas of all shards, as an export does. It accepts the name if one has published the same id, since publication begins only after every shard has the cut.

**Cost.** While a cut is pending on the shard that it asks, `SET read_cut` sends one request to each replica of the cluster, and waits for all. `cuts list` can show the cut as pending until it is released.
