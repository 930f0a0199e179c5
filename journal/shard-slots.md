# One slot per replica for closed positions and reports

## Problem

Every 5 ms a node gets a closed position for each shard that it follows, and sends one for each that it leads. Every 25 ms it reports all its replicas to the trackers. Each item passed through about fifteen objects of its replica.
At 1,500 writes/s that was 13% of a node's samples with 213 replicas, whatever the shards did.

## Design

`ShardSlot` is one object that a replica's log and state machine both write. A prototype used one `long[]` for the node, and saved 3.7% ±0.8 at 4,000 to 6,000 writes/s. Objects in an array also cost one independent miss each, and have typed fields.

- A poll ends by storing the role, term and last entry, if the replica is verified and has no gap, fork or clock alarm. **Every other call that can change consensus clears the role.** Holding a message does not.
- With a role, a primary makes its promise from the slot. A follower stores a promise of its own term, if its log has no later entry that could refute it. The closed position rises at once if the promise's entry is applied.
- Consensus receives a stored promise only if its entry is not yet applied: at its next poll, or when it is asked for a closed position or for pending entries.
- Without a role, the item goes to consensus, as all did before.
- A report takes its positions from the slot. The rest comes from the replica's last own report, for up to 1 s, while the term is the same and its proof is young. A drain or a cleared role ends that at once. The prototype reused readability for eight reports, whatever had happened.

The simulator checks at each append, read and report that a slot with a role equals its log (`SlotMatchesLog`). The mutants are `slot-outlasts-append`, `slot-ignores-term`, `slot-ignores-later-entries` and `batch-exceeds-lease`.

## Measured

Six nodes, 256 shards and 1,000,000 buyers on eight cores of a busy machine, at 16,000 reads/s and 5,300 writes/s. In profiles of one node, batches and reports fell from 8% of the samples to about 2.5%, of which 1.1% was passing every stored promise to consensus, as the first version did.
In one run with a build in each site, two nodes used 1.34 cores with slots and 1.39 without, although those with slots led a quarter more commits.

## Maintenance

Every replica ran its maintenance about nine times a second. A follower that has applied its log, and holds no cut and no waiting read, now takes part in one run of four, unless a quarter of the history budget is in use.
Maintenance fell from 7.6% to 5.1% of a node's samples, in two profiles at different loads. Two idle nodes used 0.182 cores against 0.193, in one run.

The goal was one core for 24 idle nodes. It is not met: six idle nodes with 213 replicas each use 0.6 cores, and their profile has no large item left.
