# F101: Outcomes that a shard without quorum pins stop writes on healthy shards

Verdict: fixed. Test: `AllocationScenarioTest.outcomesThatALostShardPinsLeaveRoomForWrites`

Found by a model tester of the [budget of outcomes](X-nodes-uncharged-allocations.md), which caused it. With heaps of 80 MiB, commits on 24 shards filled that budget, and then 12 shards lost their quorum.
On the idle cluster, single-row writes to the other shards waited 50 s and got 9002 (7 and 11 of 11).

**Cause.** An outcome stays until each participant has confirmed it, so a lost shard pins the last 25 s of them for its whole outage. Those could be the whole budget.

**Fix.** The budget, an eighth of the heap, now applies to the outcomes of the last 25 s. All together may take half as much again. In the tester's script 11 of 11 writes then succeeded, with as many pinned outcomes as before (one run).
Exempting single-shard writes was not chosen: a node does not know that a transaction spans shards until it commits.

`writesWaitWhileUnconfirmedOutcomesFillTheirBudget` now requires the new total, with the same tolerance. A second model read that change. It noted that the new test checks the lower limit only loosely.

**Cost.** Up to a sixteenth of the heap more. If further shards lose their quorum, each time under a load that fills the rest of the budget, writes still wait until one returns.
