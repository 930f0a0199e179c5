# Deadlock detection under a backlog

## Problem

Simulator seed 79645, the only failure in 100,000 at commit 8202c94, had about 270 transactions queued for eight rows when its faults ended. They
finished at 8 a second, 147 of them as deadlock victims and 114 by a commit, and 7 reached the 50 s lock timeout.

The first guess was that SERIALIZABLE's shared locks starved. The trace showed no starvation: transactions finished roughly oldest first. But nearly each
step of the oldest needed a lock of a younger one that was itself queued, and each such deadlock stopped the whole queue until it was found. Only the youngest
member's probe could find it. That member had been waiting for long, so its next probe was up to 150 ms away, and then crossed a router for every edge,
even within one shard. The periodic probes were 23,600 messages a second.

## Options

`ContentionScenarioTest`: 300 transactions of two statements on eight rows, at all levels, from three sites, 40 ms. Simulated time, in both layouts.

| Option | Drained after | Commits | Events |
|---|---|---|---|
| The youngest member probes, every 150 ms | 24.2 and 22.5 s | 124, 117 | 252,000, 241,000 |
| **Each new wait or grant probes at once and records the youngest on its path; edges within a shard need no message (chosen)** | 18.0 and 18.1 s | 129, 129 | 103,000, 97,000 |
| The same, and a node also rolls back a victim that is not running a request there | 17.0 and 16.9 s | 129, 128 | 103,000, 104,000 |

The third saves a round trip for some victims. It was dropped because the node cannot know whether the victim still waits, so a cycle that has
just been broken would cost a second transaction. Wound-wait was not built: it aborts transactions that are merely queued.

The probe's three changes were not measured separately. Periodic probes remain for edges that appear without an event, at delays from 50 to 800 ms.

## What is left

The queue now takes 140 ms per commit, about the time for which one of these transactions holds its locks across sites. The seed's workload passes, but it still
offers more than eight rows can take, and builds a backlog.

## Readers in a failover

A transaction without locks on a shard has only a read set there, which is needed only to move its snapshot.

| Option | Cost |
|---|---|
| Return the read set with every reply, and send it to the next primary | Bytes and router memory for every read, for a rare event. Not built |
| **Tell the next primary only that there were reads, and where they held (chosen)** | It assumes that all keys were read. Further reads succeed; a write that must move the snapshot gets 1213, as it did before |

A follower kept only 7 s of history, so an older snapshot was gone when it became primary. Routers now announce a snapshot to followers too, once it is 3 s old.
