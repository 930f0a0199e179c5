# R125: While one shard has no primary, readers of healthy shards get 1213

Verdict: fixed. Test: `MissingShardScenarioTest`

Found by a model tester of sessions, in the fix of [R32](R32-stalled-primary-moves-snapshot.md), which caused it. 5 of 624 transactions that only read were rolled back beside cross-shard writes.

**Cause.** The incomplete round had found a commit's PREPARE on one shard, and missed its later one on another. So the commit was uncertain and above the cut, and a plain read may no longer move the snapshot.

**Fix.** An incomplete round is followed by a second, which raises the cut and keeps the first one's limits. Allowing the move instead would show later writes again.

**Cost.** While a primary is missing, a snapshot takes 30 ms and a round longer. A commit whose PREPAREs are further apart than that still gives its readers 1213.
