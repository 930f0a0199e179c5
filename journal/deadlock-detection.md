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

The probe's three changes were not measured separately. A wait repeats its probe after 50, 150 and 350 ms, for edges that appear without an event.

## A wait-for graph behind the probes

Probes alone had to be repeated for as long as a wait lasted, and to reach every holder and shard. That work grew with waiters × holders ([F144](bugs/F144-waiting-groups-depose-primary.md)) and with waiters × shards² ([R58](bugs/R58-waiting-scans-depose-primaries.md)),
and each limit on it left cycles undetected ([F133](bugs/F133-deadlock-with-waiting-holders.md)). Now probes may be dropped, and a second mechanism is complete.

An event loop of a router with a batch that has waited for 400 ms asks every primary for its lock waits. The reply lists a key's holders and waiters once each. The loop then visits the transactions oldest first, and a victim is one that closes a cycle of survivors.
Every loop computes the same victims, and rolls back only its own.

The shards answer at different times, so the graph has only waits that began before the round. Each wait of a cycle among those ends after the next one, which is impossible without a rollback or a timeout. A second round would prove no more.

One collector for the cluster was rejected by reading: it would send less, but stop with its node. Until cluster version 8 is active there is no graph, and probes repeat every 800 ms.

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
