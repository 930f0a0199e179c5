# F109: Inserts on a restarted primary need the counter's shard

Verdict: open. Test: `IdCounterTest.insertOnRestartedPrimaryNeedsNoCounter`

Known issue: if the shard of a table's `AUTO_INCREMENT` counter has no quorum, and an insert reaches a primary whose process started after the router last read that counter, the router's inserts into that table get 9003 on healthy shards too. No data is lost. Restore that shard's quorum.

Found by a model tester of the fix of [F93](F93-restore-repeats-generated-ids.md): after a rolling restart and the loss of three nodes, 8 of 16 inserts on healthy shards failed.

**Cause.** A primary cannot tell a restart from a restore, so it refuses the range until the router has read the counter.

Undoing F93 would bring back duplicate ids, which is worse than a refusal.

Refusing only on a primary that started unverified was rejected by reading. After a restore and a second, verified restart, an idle router's old range would be accepted. That needs the position of the last unverified start on disk.

**A second attempt** (5399bf55) kept the ranges across a restart with the same disk. It [repeated ids](R176-stopped-node-accepts-lost-range.md) after a restore, and was undone.

That attempt, applied again, gave id 130 twice in R176's new test.

**Other evidence from the inserting shard** was rejected by reading, such as the position of its last election without a verified majority. With six nodes, three of that shard's replicas can be down from the copy to the restore,
while the counter's shard runs on and is then restored. The inserting shard then elects a primary as after any restart. Only the counter's shard can vouch for a range.

**A third attempt**, [`read-counters-periodically.patch`](../alternatives/read-counters-periodically.patch), has each router read each counter that it has used every 2 s. It ran once on real processes with two shards.

| Order of the faults | Insert without the patch | With it |
|---|---|---|
| The inserting shard's nodes restart, and 5 s later the counter's shard loses its quorum | 9003 | Succeeds |
| The quorum is lost, and then those nodes restart | Not run | 9003 |

It was not kept. It leaves the second order, and costs a transaction on a primary for each table and router every 2 s, also on an idle cluster. By reading, it would also start a counter's scan or reset that no statement needs.
