# One outcome on the healthy shards after a forced recovery

**Problem.** A transaction commits if all PREPAREs do, so anyone who has counted all votes may commit it, at any later time. A forced
recovery takes a vote back. One participant then heard "expired" and aborted, while another applied a router's delayed RESOLVE.
`ForcedRecoveryScenarioTest` reproduced that, and three siblings, before the fix.

| Option | Result |
|---|---|
| Votes expire after 3 s (the earlier fix) | A timing argument. It does not cover routers, or a message in flight |
| Commit whenever the others are prepared | Usually the transaction never reached the lost shard, and its commit position is unknown |
| Votes carry the recovery epoch | The holder of an old vote does not know that a newer epoch exists |
| **Participants withdraw their votes before an abort (chosen)** | One more entry and round trip, only after an "expired" answer |

The code calls a withdrawal a *seal*, and ends the change window at the seal instead of at its RESOLVE ([merge-node.md](merge-node.md)).
A withdrawal is a fence after the PREPARE, so no stored format changed. A shard that has withdrawn ignores routers' decisions and
answers to its earlier requests, and commits only if another shard reports a commit. The first shard to commit has therefore not withdrawn,
and an abort needs all to have. The vote lifetime stays, because it avoids some partial commits; safety no longer depends on it.

## Siblings

| Remembered across the recovery | Fault | Fix |
|---|---|---|
| A commit that a router looked up and told one follower | The follower kept showing an aborted transaction | The withdrawal reverts it |
| A router's cached copy of such a row, on a healthy shard | An abort lists no change, so the row stayed cached | The RESOLVE of a withdrawn vote ends the change window |
| The recovered shard's clock, if it heard from nobody | Its watermark was below a lost PREPARE, so it fenced a transaction that another shard had committed | `force-recovery` passes the highest clock in the cluster |
| A withdrawal that the recovered shard itself lost | It could accept a delayed RESOLVE (by reading) | A router's decision below the watermark is ignored |

Read and found safe: resolve reports, single-shard outcomes, freshness proofs, a router's recent writes and its accounts.

## What remains

- A follower that the command does not reach can show the transaction, within the staleness bound ([N7](bugs/N7-forced-recovery-splits-outcome.md)).
- Two successive recoveries of different participants, where the second loses the only commit while its answer is still in flight, are covered in [cluster-generations.md](cluster-generations.md).
