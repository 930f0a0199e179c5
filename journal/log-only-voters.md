# Voters that have a log and no rows

## Problem

A replica counted toward no quorum while it [copied its shard](copying-replicas.md) or replayed the [log archive](log-archive.md). Even at the goal of 400 MB/s a node of 2.6 TB would take almost two hours, and a site loss meanwhile stopped each shard that it had not copied yet
([R71](bugs/R71-site-loss-during-rebuild.md), [N58](bugs/N58-site-loss-waits-for-state-transfer.md)). That needs a voter that counts within seconds: one that stores new entries before it has any rows.

## Design

Its log gets a **gap**. The state machine, the purge and the archive use the entries before the gap, as they would use any short log. Consensus treats the end of the gap as the log's base, as it would after a snapshot.
The skipped entries are written into the log later, or an image replaces them.

| Rule | Place |
|---|---|
| A voter skips only through a committed entry whose whole history three of the other four voters store. That history outlasts any site and any two disks, as a commit does. A voter that a move removes is not counted | `SkipPolicy.findSkippableEntry` |
| Its acknowledgements commit only while a voter outside the primary's site has that history. That voter may be down | `SkipPolicy.countsTowardCommit` |
| It is verified as before, by a committed entry that was created after its start. The gap must be durable first | `EntryLog.getDurable` |
| It skips only after the comparison of histories that an append or a snapshot gets | `Follower.canSkip` |
| It reports the start of its gap as stored, so its peers keep the rest, and no other voter's skip relies on it | `LogStore.getCompleteIndex` |
| It can be elected, since its log may be the longest. It then hands over to any voter without a gap, even an unverified one: with five restarted replicas, the first commit can need a copy that it cannot offer | `SuccessorPolicy` |
| To the node and to operators it is unverified, so it serves nothing, and no check counts it as a holder of data | `RaftLog.isVerified`, `RebuildGuard` |
| A forced recovery keeps the entries after a gap only if a running voter holds the history through it. Otherwise the replica discards them, and counts as empty | `RecoveryPlan`, `abandonGapAbove` |

No learner but a spare skips, and nothing skips before cluster version 8.

| Question | Choice | Alternatives |
|---|---|---|
| Where the skipped entries go | Into the log, as records that replace nothing | An earlier implementation, whose code was lost, restarted the log and passed them to the state machine only. They then never reached the archive that a stopped `backup --follow` needs. A second log per replica was rejected on paper: the two must be merged under consensus |
| Who must hold the skipped entries | Three others | All four was the first proposal, but then two replicas of one returning site block each other. One replica in the voter's own site is enough for a site loss, but not for two lost disks |
| When to skip | At once for a copy; after 1 s of replay | No other delay was measured. So most restarts under load take this path |
| The log after the gap, which no flush releases | Above 1 GiB per node the gap is extended, if it has shrunk since the last time or has not begun to. Above the heap's size, or the archive's disk limit, the replica accepts no entries, and then skips none that it can replay until it has caught up ([R220](bugs/R220-replay-never-ends-at-gap-limit.md)) | Always extending sends each entry twice, so a link under twice the write rate would never catch up |

## What the checks found

| Check | Finding |
|---|---|
| `RandomFaultsTest` with lasting gaps | At the limit a follower sent no rejection, so it never matched its primary, and never asked for its gap |
| Seed 836 | A source that had campaigned kept an offer of its old term open, and every image was refused |
| Seed 3749 | A gap was extended just before a site loss, and the site's last reports ended one entry short, so the voter did not count. Now two silent voters outside the primary's site suffice, unless one is known to have lost data: at most one voter lacked the entries at the skip |
| `RandomGapLogTest` | A write that was in flight when a gap was abandoned could mark missing entries as durable |
| A model tester of operations | `force-recovery` listed the end of a log that it then cut before its gap. And it never finished with two disjoint gaps, since only a log without a gap fills another. The request now names the newest complete history |
| The same tester | Whenever commits stalled for 500 ms, a gap's entries ignored the link's rate. At 500 KB/s they delayed the appends, and primaries stepped down 8 times in 55 s. They now always keep to that rate |
| A model tester of scale | During a site loss the log after a gap took the disk space of the copy, which then never ended. The limit now leaves what the running copies lack. That fix has only a simulator test, and queued copies reserve nothing |
| The same tester | With under 5% of the disk free, a replica skipped 461 times and caught up in 165 s instead of 20. It now skips nothing without spare space; only a simulator test shows that |

Wrong guesses: that a copy need not be urgent once commits no longer wait for it, although the log after the gap then cannot shrink; and that a replica which needs a copy may drop its unflushed commits, which a schema job's `CopyBarrier` has counted.

`java -Xmx10g Checks.java built`, in `models/log-only-voters/`, checks the first three rules. Besides the properties below, it requires that two emptied disks never lose a commit's history.

| Terms | Entries | Wipes | Result |
|---|---|---|---|
| 1 | 3 | 2 | Passes: 8,845,109 states |
| 2 | 2 | 1 | Passes: 16,314,254 |
| 4 | 10 | 4 | Passes: 100,000 random runs |

Random runs find a violation without each of the three. The model has no outdated reports, so it lacks the inference from two silent voters.

## Real processes

Two shards of 200 MB or more, 40 ms between sites, and four writers whose statements have 16 rows. The links to the lagging node carried 1 to 1.5 MB/s each, so its gaps lasted through the 40 s that were measured.
A model ran each case once, on five cores of an overloaded machine. Every acknowledged row was then read with that node as the primary.

| Case | Longest time without a write |
|---|---|
| A rebuild; site a is killed, and later the rebuilding node | 2.6 s |
| A replay after a reboot; site b is killed | 1.0 s |
| Both nodes of site b replay; site a is killed | 1.1 s |
| A rebuild beside 7db1afcd, rolled back to it halfway; another during which the upgrade is finalized, and site a is killed | No gap before the finalization; then 1.1 s |
| During a replay, and during a rebuild: three power losses of that node on ext4, a full disk, and a kill | 0.2 and 1.0 s |
| Then a reboot of all nodes | 7 and 9 s |
| Later, a disk image with that gap is restored, and site a is killed | 1.0 and 0.2 s |

## Limits

- While a site with two replicas is down, no newer entry has three complete holders, so the gap cannot be extended. A heap of 4 GiB then allows about ten million entries of 180 bytes: under seven minutes at 25,000 writes a second if none of the node's shards has been copied. That is calculated, not measured.
  Purging that log would leave acknowledged writes in one site. Going further needs its index on disk, and a start that does not read it all.
- An emptied or rebooted replica must be verified before the site is lost, which takes up to about 2 s from its start.
- If both replicas of one site have gaps and the site with one replica is lost, a primary that has restarted since has no report of the only holder, and commits nothing until a gap is filled. A model tester showed that on real processes; `cluster move-primary` to the node that has kept running should help, and was not tried.
  Counting one silent voter would commit writes whose history is in one site. Followers could pass on their last reports; that was not built.
- A holder that is emptied or restored while it is down still counts as one.
- Throughput with gaps, and the cost to an ordinary restart, were not measured.

## The first design

The built variant keeps its rules 3, 6 and 9, and replaces 1, 2, 4 and 5. The spare, rules 7 and 8, was [built later](spare-voter.md).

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

### Its model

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

## Seeds on the merged code

Of seeds 300,001 to 400,000 on fef2f8b9, 99,995 pass. In 342979 and 347476, peers refute the alarm of a reverted machine ([R203](bugs/R203-suspended-peers-refute-revert.md)), as a build that prints each refutation shows.
329201, 333556 and 338292 are lock backlogs ([K19](bugs/K19-deadlock-lasts-40-seconds.md)). Earlier commits with gaps met R203 in five of about 70,000 seeds.
Whether gaps make the fault generator reach R203 more often was not measured.
