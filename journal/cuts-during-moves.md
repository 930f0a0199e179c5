# Named cuts during moves

## Problem

Routers ask only a shard's members for a cut. A move retired a holder first, and the holders copied its cuts afterwards. Model testers saw four results:

| Result | Cause |
|---|---|
| A pause of 5 s during `remove-node` lost 2 of 8 cuts | One missed report ended the removal, and the node deleted its data |
| A restart after the moves lost 6 of 8 cuts | A starting node deleted its retired replicas |
| A cut was "Unknown" with no fault | All its holders were retired |
| `remove-node` had not ended after 90 s with 30 cuts | By reading, two causes. A replica received one cut in each round of 5 s. And a retired replica offered its cuts to the voters in its own log, which ends with its removal |

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Routers also ask retired replicas | They would have to be in every topology, and a lost disk would still find fewer holders |
| The controller waits before it proposes a move | The new replica does not exist yet, and a site with one replica has no other place for the cut |
| The controller promotes the learner | Moves would stop while shard 0 has no primary |
| **The primary promotes a learner only once it has the outgoing replica's cuts** | It uses the rounds in which holders already list each other's cuts, so there is no new message or stored state |

## Rules

- `CutHandover`: any holder offers the learner each durable named or export cut of the outgoing replica. The primary waits until the learner has it, or three sites hold it without the outgoing one.
- If the outgoing replica does not answer, the primary waits only for cuts with one holder left, and at most 10 s. A fifth copy of the shard matters more than a cut.
- A retired replica starts with its node, and finds the voters in the topology. Only the controller permits its deletion (`DeletionRules`).
- The removal of a silent node takes `replace_after` or `cluster repair`.
- A round follows 250 ms after one whose offer was accepted.

## Costs

A move takes as long as the copies, at 8 MB/s for each receiving node. A shard has one move at a time, so the controller abandons such a move when the shard needs a repair.
A cut that can never be copied, because the shard exceeds its disk budget, blocks a move that would leave it in one site ([K21](bugs/K21-oversized-cut-blocks-move.md)); `cluster moves` names the node.
The last copy of a cut is still lost if its node is removed after `replace_after` of downtime.

## Tests

`NamedCutScenarioTest` counts 90 copies of 30 cuts on the voters every 200 ms while all three holders move. `CutsDuringMovesIT` reads 30 cuts throughout a `remove-node` on real
processes, and recovers cuts from a last holder that was replaced while it was down.

Three runs replaced all six nodes of a cluster with 6 shards and 10 cuts, through 9 faults: kills and 5 s pauses of two nodes, and one `cluster down` and `up`. The load average was above 100 on 32 cores.
No cut was lost or "Unknown", and all 1,453 answers were right. The run with the full restart had one error 9006 for unreachable holders; its time was not recorded.

## A retired holder that restarts late

`CutsDuringMovesIT` hung once in a run of the whole suite: the removal of the last holder never ended. A replica gave out its cuts' files only after it had caught up, because a forced recovery might have invalidated them.
A retired replica catches up only during the 10 s in which its former primary still sends it entries. The test had always restarted it within that time, until an election on a busy machine ended the period early. So after any real outage the cut stayed unreadable and the node could not be removed.

A retired replica now gives out its files at once. The receiver compares recovery epochs, so it refuses an invalid cut, or releases it when it applies the recovery. That argument is from reading; no test combines a retired holder with a forced recovery.
The test now also restarts the holder after 12 s. Without the fix that case timed out; with it, ten of ten runs beside other load passed.
