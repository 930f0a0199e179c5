# R32: A stalled primary moves a REPEATABLE READ snapshot past later commits (also K6 and K60)

Verdict: fixed. Test: `LockingScenarioTest.snapshotIgnoresAWriteAfterTheLateAnswerOfAShardThatMissedTheRound`, `readOfAWriteBeforeTheLateAnswerOfAShardRollsBack`

First seen as a failure of `DictionaryReadIT`, and reproduced by a model tester of the promises. A primary stalled for 0.6 s during a transaction's first `SELECT`. The transaction then saw a row that was inserted 2 s later.

**Cause.** The shard had missed the [strong round](../strong-cuts.md), so it took every write up to the transaction's first read there for one that may have been acknowledged before the snapshot.

**Fix.** The router asks that shard again for 5 s, and uses its first answer as the limit. If a later plain read would still move the snapshot, the transaction gets 1213. The same holds for a snapshot whose history has expired, which used to move too.
`DictionaryReadIT` no longer repeats an observation.

Rejected by reading: making the first statement wait for the missing shard, which would stall every transaction during each election.

**Cost.** A transaction that took its snapshot during a stall or an election gets 1213 if it later reads a row of that shard that was written between its snapshot and the late answer.

The fix caused [R125](R125-missing-shard-rolls-back-healthy-reads.md).
