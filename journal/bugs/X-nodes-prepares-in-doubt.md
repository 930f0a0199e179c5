# X-nodes: PREPAREs in doubt fill the budget of healthy shards

Verdict: open. Test: `OverduePrepareScenarioTest.twoLargePreparesInDoubtLeaveTheBudgetToHealthyShards`

Known issue: if cross-shard commits of over 1/64 of a node's heap in total (64 MiB by default) stay in doubt, as after two overlapping losses of a quorum, that node can refuse large commits between healthy shards with 9002. Restore the quorums, or split the transactions.

Found by a model's reading of the fix of N42, and shown on real processes with heaps of 256 MiB. A transaction of 25 MB committed while one of its shards was down. The healthy participant kept its PREPARE, and refused
the next large commit between healthy shards with 9002.

## Partial fix

- A router rolls a cross-shard transaction back, and sends no PREPARE, if a participant has no primary. So only commits that start before the loss is known stay in doubt, and those fit one limit.
- PREPAREs that are older than 5 s count only beyond one limit.

The first version took the age from the reservation, and the second commit was still refused in one real run. A new primary makes its reservations again, which the simulator confirmed, so the age now comes from the log position.
The second commit then succeeded in two runs.

## Cost and limits

A node's primaries can hold three limits, where they held two. A commit that starts while no primary is known gets 1213 at once. The locks of a PREPARE in doubt must stay, so the budget can still fill: after several outages that overlap, or if
open transactions commit with a primary whose quorum has full disks. Commits beyond it get 9002.

## Options for the rest

These were reasoned about. A PREPARE in doubt may have committed, so it cannot be dropped.

| Option | Why not |
|---|---|
| Release the values of overdue PREPAREs, and count only their keys | It would pass the test, whose values have 1 MiB. But a key costs 160 bytes and its length, so with rows of 100 bytes the budget lasts only 1.6 times as long |
| Do not count overdue PREPAREs | Followers must hold their keys, so a refusal becomes an exit of several nodes |
| Replace their keys by one range | Reads and writes of other rows on the healthy shard would wait for the outage |
| Keep their keys on disk | Every read and lock request would search them, on the event loop. That changes the read path, the lock table and the stored format |

The first option has since been built as [`release-overdue-values.patch`](../alternatives/release-overdue-values.patch). It passes the expected failure and the other tests of `OverduePrepareScenarioTest` and `PrepareMemoryScenarioTest`.
It was not kept: small rows still fill the budget, and by reading, `SKIP LOCKED` would wait for every row of such a PREPARE, since it could no longer evaluate their values.
