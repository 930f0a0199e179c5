# N42: One wide UPDATE ends most nodes

Verdict: fixed. Test: `PrepareMemoryScenarioTest`

Found by model testers of stress, durability and recovery. An UPDATE of 50 MB on each of 24 shards ended four of six nodes. With a heap of 512 MiB they
ended again at every start.

**Cause.** A node limited the transactions of its own primaries, but holds the PREPAREs of five times as many shards. They were in no budget, and a
follower can neither refuse nor delay one: the RESOLVE that frees it is later in the same log.

**Fix.**

- `PrepareBudget` admits a PREPARE, with its locks, before it is appended. A node's primaries get a fifth of what a follower holds. A transaction
  that exceeds that alone gets 1197, and so does one that alone exceeds the node's limit on open transactions, which got 9002 or 1213 at every retry.
- A replica whose node has no room for a PREPARE, as in a log of 8202c94, keeps only its keys. The RESOLVE reads the values from the stored record, and
  a new primary releases those locks only once it has applied the RESOLVE. `ShardStateTest.prepareBeyondTheBudgetKeepsItsValuesInItsRecordUntilItsResolve`
  covers it.
- Those RESOLVEs are recent, so the 7 s of history would hold all the values again. Above three times its budget, history of any age is evicted.

On real processes with 512 MiB, nodes of 8202c94 exited ten times over one UPDATE and a restart. On the same directories the fixed nodes served 4 s after their start, with no exit
and nothing in doubt. That transaction aborted; the commit of such PREPAREs is covered by the simulator.

**Cost.** With the default heap, a cross-shard transaction can write 64 MiB on the primaries of one node, where it could write 256 MiB. Reads can be refused for a
moment while recent history is evicted. The keys of a PREPARE always stay in memory. No stored format changes.
