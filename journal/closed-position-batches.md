# Closing all of a node's shards at once

## Problem

A read now sees its router's writes, and a connection reads a hot key every few statements. So its token is about as old as the
router's last acknowledged write: 44 ms with a local primary. Each later read needs its own shard closed through that position.
With 4 shards, entries do that. With 256, a shard gets 24 writes a second at 100,000 reads/s, and closed its position only every
100 ms, or a round trip after a read asked.

## Options

The costs in this table are arithmetic. Only the last option was built, so its gain by itself was not measured.

| Option | Cost at 256 shards |
|---|---|
| Close on request only | Up to a round trip for each read that waits |
| Each shard closes every 10 ms | 100,000 messages a second, each with a poll and an apply task |
| One position per node, evaluated when a read arrives | Least, but it needs state that carries over between heartbeats, which the heartbeat model shows to be fragile |
| **Any message between two nodes carries shard, term, index and position for all that its sender leads** | About 200,000 items a second, and no frame, timer or poll |

In a profile at 35,000 reads/s, receiving batches took 5 to 6% of a node's CPU. A batch renews no lease.

## Related changes

- A replica also closes the positions below its first uncommitted entry. Otherwise a newer, still uncommitted promise replaces an
  older one, and the position stays at the last commit.
- A primary held entries back from its disk and its near follower for up to 30 ms, to save syncs. Other sites then learned of a commit
  after about 55 ms, later than the 44 ms that reads need. On a shared log that saves nothing, so the limit there is 4 ms.
- A paced loop skipped its pause whenever a timer was due, which is likely with 213 replicas. Only unfinished work skips it now.
- Idle primaries round their deadlines down to a grid with one phase per node.

## What failed

- The grid for empty entries was first the idle interval. With an interval of 2 s in a test, the rounded deadline lay in the past, and
  the primary appended without a pause. The grid is now at most 100 ms.
- Batches first went out on an idle cluster too, where each set off a report. They now stop 1 s after the last write or waiting read.
- That exposed a weak hedge. The site cut came from a paused replica's last report, its neighbor's report was older, and the read
  waited 84 ms for the next one. A read now hedges to a local neighbor when the current replica should have answered at once.
- The first version let a clock probe carry a batch, so a machine that might have been reverted could still promise positions.
  Each item now needs a replica with no open alarm. That check has no mutant.
