# Both layouts in the simulator

**Problem.** Once a node hosts many replicas, its shards share a log, queues, budgets and connections, and fail together.
The simulator had one machine per replica, so none of that code ran under faults.

## Choices

| Question | Options | Choice |
|---|---|---|
| What a fault hits | A replica, or its node | The node. Only what a process can do to one replica stays per replica: apply lag, draining, a stalled or corrupted engine |
| The limit on lost disks | Two nodes in all, or two replicas of each shard | Per shard, which is the stated assumption. It lets a third node lose its disk if it shares no shard with both others |
| Shards per seed | Many on every shared seed, or a few | 2 to 7. With 200 seeds of each kind, two nodes per site ran 18.0 million events against 14.0 million; 16 shards ran 41.7 million |
| Scenarios | A second copy, or one class template | A JUnit class template, with the same assertions and timings |
| Scenarios that stop all five replicas of one shard | Filter that shard's channels; or skip them on shared nodes | Skip. No real fault stops one shard on five shared nodes, and a connection cannot hold back one channel |

The durability check searched each replica's synced bytes for its shard's writes. A shared log mixes shards, so it now maps
write ids to sites, and takes the shard from the session's record.

## What the second layout found

- **The burst of status queries was limited per primary.** `WideCommitScenarioTest` allows 1,000 at once, and a node with
  eight primaries sent 2,120. The budget now belongs to the node (`RecoveryBudget`). A primary gets an equal part of it, because
  maintenance runs in a fixed order and the first shard's backlog would otherwise starve the rest.
- **A read waited 84 ms for a paused replica.** A batch closes positions at the moment of each message, so a site's two replicas
  differed by 1.4 ms. The router's cut was the higher one, and it did not hedge to the other until that one's next report.

## A false spin

The seed with 1,280 nodes failed with "router-c-0 ran over 100000 events in one second". The first guess was a reconnection loop
in the new multiplexer. A count by task showed otherwise: of 103,487 events, 70,437 were the checker's own samples of the
router's failover limit, one per waiting session every 2 ms. They no longer count. The limit is unchanged. The router's own part was
13,867 polls of reads that wait for a raised cut, and 13,257 retries of calls to shards without a primary.

## Mutants of closed positions

The first scenarios for batches moved a position clock by 60 s, as older ones do, and saw no batch at all: a jump of 1 s raises the
revert alarm, which stops a node's batches. They jump by 950 ms now, which is still more than a lease.

300 seeds did not catch a mutant of `closeBelowNextEntry` without its term check. It needs figure 8 of the Raft paper, which `PositionScenarioTest` scripts.
