# F93: After all nodes are restored, running routers generate duplicate ids

Verdict: partly fixed. Test: `RestoredCounterIT.rangeThatWasReservedAfterTheBackupIsNotUsed`

Found by a model tester of the operator's commands. A router reserved a range of `AUTO_INCREMENT` values after a cold backup. All nodes were restored, and the counter gave that range to a second router.
The test shows three siblings: the first router also took explicit values of `INSERT`, `REPLACE` and `UPDATE` to lie in its own range, and so did not fence them off.

**Cause.** A router dropped a range only when a recovery epoch rose, which a restore does not cause.

**Fix.** A restore restarts the node's process. Each insert carries the position at which its router last read the counter, and a primary whose process started after that refuses it.
The router reads the counter and repeats the statement. If the counter's primary has started since the previous read, the router drops all that it knew of the counter. An `UPDATE` that assigns a value always reads the counter.

**Rejected by argument.** Dropping ranges when a shard's reports pause misses an insert that already has its values and waits for a primary, and leaves a gap after every stall of the router.
Comparing the counter with the range fails once another router has reserved the same values. A reset, as after a forced recovery, would scan each table after every cold start.

**What that cannot cover.** If only the counter's shard is restored, its counter falls below rows of other shards; that is L2. The check relies on the router's monotonic clock, so it can miss a restore
during which the machines of all routers were suspended. The expected failure `StartPositionScenarioTest.startPositionsExceedTheAbandonedHistoryAfterAllRoutersWereSuspended`
shows that the start positions then lie below the abandoned history. It reads a cut, since the simulator generates no ids. The tester's script found that the catalog follows the restore. Cached rows did not; see [F159](F159-cache-spans-restore.md).

**Cost.** Eight bytes per insert request (protocol 5). Once a restarted node is primary, each router repeats an insert per table, which needs the counter's shard. If it is the counter's primary, the rest of each range is skipped.
An `UPDATE` of the column takes one more round trip.
