# Membership change in the replication layer

**Problem.** A shard's five replicas were indexes into a fixed list, so a lost node could never be replaced. The safety rules came from a
model; this entry covers what the model left out.

| Question | Options | Choice |
|---|---|---|
| Where does a configuration live once its entry is compacted? | The log's state record, or the state machine | The state machine. A crash between installing a snapshot and the log's next frame, or a restore of only one of them, would otherwise pair data with another configuration |
| How does a replica reach a primary that it has never heard of? | Wait for new placement data, or derive the node from the id | The id (`shard-3-7@node-a-2`). Elections must not depend on the placement data, which may be unavailable for the same reason |
| Who dials? | The lower id, or both | The lower id, and the other after 600 ms. With the first rule alone, a replica whose configuration is old never connects to a newer one |
| Who finishes a move? | The controller, or the primary | The primary, so that no shard stays in a joint configuration because a controller is down |
| What does a replica use before its data has a configuration? | Nothing, the first topology for ever, or any committed voters | Any committed voters. A log without configuration entries cannot win against a majority that has one, and a forced recovery from empty disks needs some list. The simulator draws a random one at each start |

Peers are still small integers on the hot path, but each replica now numbers them itself, and a configuration maps onto those numbers.

## What the tests found

- A move of the primary's own replica finished in less time than a handover takes. The replica was deleted while it was primary, which cost an election
  and its uncommitted entries. An outgoing primary now waits up to 5 s for its handover before each step.
- Two of the first 3,000 seeds failed the freshness check. I suspected learners. Both were a wall clock set back during a suspension, the documented
  exception, which the full simulator allowed for and the log's checker did not.
- One of the next 22,000 failed it again, in the same situation. The checker had taken a frame that opens a channel, which carries no position, as evidence of the missed time.

A seed commits 29 configurations on average. Rules whose violation needs a long interleaving have scripted tests instead (`MembershipTest`,
`MembershipRulesTest`), and each has a mutant.
