# R82: `restore --follow` into more shards stops at an `INSERT` that the target accepts

Verdict: fixed. Test: `StandbyIT`

Found by a model tester of backups, on real processes. From 2 to 64 shards, an `INSERT` of 40,000 rows with two unique keys stopped the standby for good.

**Cause.** The key of a local unique entry does not name its shard. So each new value and each deletion also deleted the key on every target shard that overlaps the source shard: 67 writes for each row instead of 5.

**Fix.** `PendingWrites` first asks those shards which of the keys they have, in read-only transactions, and deletes only those.

**Cost.** The reads are still multiplied, and add a round trip to a publication that has such keys.
