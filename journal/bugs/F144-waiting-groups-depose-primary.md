# F144: Deadlock probes among large groups of waiting shared holders depose the primary (also R70)

Verdict: fixed. Test: `WaitingGroupsScenarioTest.detectionListsBoundedEdges`

Found by the model that fixed [F133](F133-deadlock-with-waiting-holders.md), on real processes on a busy machine, with and without that fix. Three groups of 700 transactions each waited for a row that the next group had locked for share, without a cycle.
The shard lost its primary, and all 2,100 got 1213 after 1.2 to 2 s. A primary is also lost if the rows are on several shards. A model tester of overload later showed it with foreign keys and groups of 1,200.

**Cause.** [`WideStepLimit`](X-nodes-shared-holders-depose-primary.md) bounds the edges that probes follow, but not those that they list. A refused step of `DeadlockDetector.selectBlockers` still copies all holders, searches them for the initiator,
and looks up their transactions until it has 16 that wait. A probe of the first group takes 33 such steps, and each waiter starts five probes in its first second.
The test counts about 15,500 listed edges per waiter and round. In a JFR profile of one whole run, `startProbe` had 77 of the event loop's 199 samples, and the search for waiting holders had 49.
`SliceQueue` does not protect the heartbeats from this work: repeated probes run from timers, and a full queue runs its oldest task outside a slice (56 samples).

**Failed attempt.** One call of `followEdges` listed a lock's holders once, however many of its waiters it reached. On one shard, groups of 700 and 1,400 then kept the primary and groups of 2,200 did not, in one run each.
On several shards, where each step arrives as a message of its own, groups of 700 still deposed a primary. The change was dropped, because the work still grew with waiters × holders.

**Fix.** A step lists at most 17 holders, all edges count against the node's rate, and a wait stops probing after 350 ms. `WideStepLimit` and the exhaustive probes are gone.
A [wait-for graph](../deadlock-detection.md#a-wait-for-graph-behind-the-probes), which lists each holder once, finds the cycles.

**Cost.** A deadlock through a lock with over 16 holders can last about a second, and until the lock wait timeout before cluster version 8 is active.
