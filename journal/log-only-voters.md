# Voters that have a log and no rows

**Modelled, not built.** N58 and B2 stay open.

## Problem

A replica counts toward no quorum while it [copies its shard](copying-replicas.md). Even at the goal of 400 MB/s a node of 2.6 TB would take almost two hours, and a site loss meanwhile stops each shard that it has not copied yet.
After a site loss, one more failed node stops half of the shards. Both need a voter that counts within seconds: one that stores new entries before it has any rows.

## Rules

1. **Base.** A replica that needs a copy starts a new log after a committed entry, its base. The log must store the configuration, which today is only in the engine.
2. **The base has rows.** For every site other than its own, some replica outside that site has the whole history through the base. So one replica in its own site suffices, or replicas in both other sites.
   They may be down. The same holds for each purge of that log.
3. **Verification is unchanged.** An emptied replica counts once it has a committed entry that was created after its loss. Any three verified voters commit.
4. **Acknowledgement.** A write is acknowledged only if a replica outside the primary's site has it, and has rows or a base that still has rows outside that site. Otherwise writes get 9003, while empty and configuration entries commit.
5. **An image ends within the log**, so installing it discards no entry.
6. **A primary without rows** replicates and hands over. It serves nothing.
7. **Spare.** About 10 s after the loss of a site with two replicas, the primary replaces one of them, through a joint configuration, by a voter without rows in the site that has one.
8. **Return.** The replaced replica keeps its id, term and log, and returns through another joint configuration. If it loses them, that is an emptied disk.
9. **Fault assumption.** An emptied replica counts toward the limit of two until it has rows again, not only until it is verified.

The first design required rows only outside the present primary's site. **The model refuted that**: after an election in another site, a new base can depend on the old primary's site alone. If that site is then lost,
the voter is verified but no surviving rows reach its log. Hence rule 2 names every site.

## The model

`models/log-only-voters/` is an explicit-state model of five replicas and a spare: `java -Xmx7g Checks.java`, with Java 25. It checks one primary per term, no lost commit, that the loss of any site leaves the whole history
of each acknowledged write, and that surviving rows reach each surviving voter's log. The last two cover only writes and bases since the last wipe, because a wipe and then a site loss can lose a write today too.

| Terms | Entries | Wipes | Spare | With all rules |
|---|---|---|---|---|
| 1 | 2 | 2 | No | Passes: 4,013,765 states |
| 2 | 1 | 1 | No | Passes: 1,838,613 |
| 2 | 2 | 0 | No | Passes: 2,735,757 |
| 4 | 10 | 4 | Yes | Passes: 20,000 random runs |

An exhaustive search with the spare did not finish in five minutes, so the spare and its return have only the random runs.

| Without | Violation |
|---|---|
| Rule 3 | 8 steps: a primary lacks a committed entry |
| Rule 2 for the primary's site | 5 steps: no surviving rows reach a voter's log |
| Rule 2 for the other sites | 9 steps: the same |
| Rule 4 | 5 steps: a site loss would lose an acknowledged write |
| The joint configuration | A replayed trace: a primary lacks a committed entry |
| Rule 8 | A replayed trace: the same |

A rule that a replica flushes before it discards its old log was dropped. Its search was stopped after 7 minutes with no violation, and rule 2 already requires other rows at that moment. The model now assumes no flush.

**Not modelled:** delayed messages and outdated reports, so rules 2 and 4 see a wipe at once; old disks, reverts and the quorum of all five; leases and closed positions; the end of log retention; and all timing.
A replica that is emptied while it is down still counts for rule 2 in a real system. That is the largest gap.

## What building it takes

| Part | Change |
|---|---|
| `EntryLog`, the log format | A durable base above the engine's last entry, which a start now reports as corruption. It needs a marker that tells it from an engine that was restored from a backup |
| `SnapshotOffer`, `SnapshotReceiver` | The offer names the base and configuration. The follower approves an image against its own log, and needs no primary to continue |
| Health reports | They already carry each durable commit index. They must say whether rows back it |
| Applying, `SuccessorPolicy` | No applying before the image. A primary without rows hands over even to a slow follower |
| `ShardConfiguration`, `MoveDriver`, the controller | Moves that a primary starts, a replaced replica that stays, and its return |
| Routers, `RebuildGuard`, status | A verified replica no longer implies rows |
