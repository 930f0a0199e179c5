# A spare voter for a second fault

## Problem

While a site with two replicas is down, two thirds of the shards need all three survivors. One more power loss, suspension or dead host stopped them until the site returned ([B2](bugs/B2-reboot-during-site-loss.md), [R222](bugs/R222-suspension-during-site-loss.md)).
With hundreds of hosts that is certain. The opposite order was as bad: a dead host left its shards with four voters for three hours, and a site loss then stopped some.

## Options

Site a is lost, and b0, b1 and c0 remain. If c0 fails too, an acknowledged write still needs a log outside site b. So every correct design has a second log in site c.

| Option | Verdict |
|---|---|
| Three voters, and a quorum of two | The model shows it acknowledging writes that only site b has |
| The same, with quorums that span two sites | Every quorum needs c0, so its failure still stops the shard |
| `replace_after` of seconds | Copies 2 TB onto loaded survivors, protects a shard only after its copy, and copies it back |
| A permanent sixth log | Protects at once, but always costs traffic and a new quorum rule |
| **A spare with a [log and no rows](log-only-voters.md), as a move that reverses itself** | Chosen. No quorum rule changes |

## Design

| Step | Voters | Learner |
|---|---|---|
| `SPARE` | a0 a1 b0 b1 c0 | c1, which skips instead of copying |
| Joint | Both sets | |
| `RETURN`, during the outage | a0 **c1** b0 b1 c0 | **a1**, with no timeout |
| Joint, once a1 has caught up | Both sets | |
| End | a0 a1 b0 b1 c0 | None; c1 is retired as after any move |

The replaced replica never leaves the configuration, so returning ids need no rule, its peers keep its log, and it keeps its cuts.

| Rule | Place | Reason |
|---|---|---|
| A spare is due once two voters are silent for 5 s, or one for 60 s | `SpareScheduler` | A false alarm is safe, and reverses itself |
| The primary refuses a spare for a voter that answers it | `Primary` | A voter that only the controller misses would be replaced and return for ever |
| A spare goes before a copy, except a repair whose learner runs | `SpareScheduler` | A shard has one move |
| The controller abandons a spare that does not vote yet, if the replaced voter returns or the spare's node falls silent | `SpareScheduler` | The replaced voter is no holder for the skip. With two others down, that spare would never vote, and block the right one |
| A spare gets no snapshot as a learner, but does as a voter | `FollowerProgress` | Random faults stalled a prototype: all five were needed, and an emptied spare could not skip |
| It copies after `replace_after`, after 60 s with under four voters, or after 15 s without a commit | `SpareCopyPolicy` | Likewise: a spare had fallen behind the primary's log, and kept deferring |
| The return is abandoned once the replaced node has failed or is being removed, or another voter needs a repair | `SpareScheduler`, `MoveScheduler` | The spare is then an ordinary voter with a gap, and copies at once |
| Nobody retains entries for a spare, and a spare judges no peer's downtime | `RaftLog.listReplayingNodeIds` | Its gap starts at index 0. Its node would count as needing a copy, and so would the replaced node once the spare has rows |
| A primary asks for the cuts of a return only once its learner has caught up | `HolderMonitor` | Otherwise it would run four rounds a second for hours |

The first plan abandoned a return only once the spare had rows. Then `cluster repair` would need a second signal to start the copy. It is not needed for safety: the three holders of a skip never include the replaced voter, so its deletion takes nothing that the spare relies on.

Rebalancing used to start once any shard's version was above 0. A spare raises it, so the first site loss would have ended the initial layout. It now starts once a voter has really moved, and skips the sites of spares.

## The controller's speed

A round waited for every process. A host without power fails a request only after the handshake's 8 s, a cluster of 1,300 processes paused 3.6 s between rounds, and a spare needs three rounds after its delay.

- A round now goes only to the processes that have answered on their present connection. The others get a probe, which a round awaits for at most a second, and only once.
- Downtime counts from the start of the round in which a process did not answer.
- A pause ends when a delay does, and is 250 ms while a spare is pending, for at most 30 s.

`cluster repair` still waits for every process, since it gives up on those that do not answer.

## Checks

| Check | Result |
|---|---|
| `models/spare-voter/`: `java -Xmx5g Checks.java` | One primary per term, no lost commit under two old or empty disks, and any site's loss leaves each acknowledged write's history. Seven exhaustive searches pass, with 32 million states, up to three terms and two disk faults, and so do 90,000 random runs. It lacks the quorum of all five, outdated reports, leases, reverts, a second spare and abandonment |
| The model without one rule | Two primaries in a term without either joint step, without verification, or if the learner counts. A primary lacks a commit if the replaced replica loses its log. A site loss loses a write without three holders, without history outside the primary's site, or after an early deletion. Two emptied disks lose a commit if the replaced voter is a holder |
| A prototype in the replication simulator, 576 runs, with the fault 15 s after a site loss | Without a spare, no write in the 20 s that were observed. With one, at most 1.31 s without a write, and 2.86 s with a disk latency of up to 3 s. With a host first and then a site, 1.08 s |
| `SpareVoterTest` | Eight faults on each of four replicas, and nine pairs of a host and a site: at most 3 s without a write, the original voters at the end, and no copy |
| `SpareSchedulerTest`: the production controller, 1,286 fake processes and a fake clock | All spares vote within 15 s, also if the controller was in the lost site, and within 70 s of the loss of one host. The fake assumes 100 ms for a round trip, 0.5 ms for each request, and 2 s for a promotion |
| `RandomFaultsTest.keepsInvariantsAndRecoversWithSpares`, and the simulator's new fault `SPARE_VOTER` | Spares, returns and abandonments beside the other faults. A new invariant requires each commit to be synced in two sites |
| `SpareVoterIT` | Real processes lose a site and then a host with its rollback-detection record, beside an export and writes. The spares have gaps, no acknowledged write is missing, and nothing is copied |

## Seeds of the cluster simulator

On 45830143, which has the fixes below, the primary site and the lock changes, seeds 1 to 50,000 all pass. Of seeds 50,001 to 62,000 on bec8c80b, one fails through [R203](bugs/R203-suspended-peers-refute-revert.md).

Two earlier runs, of 35,000 and 15,000 seeds, had 9 and 5 failures. Both preceded the primary site and the lock changes, and their seed numbers overlap. Every failure whose message was kept is one of liveness. The messages of six in the first run were lost, so their kind is unknown.

| Seeds | Cause | State |
|---|---|---|
| 6954, 6180, 975 | A returning voter with a gap, and with no configuration in its log, starts with the topology's voters, which lack it. It took itself for a removed spare, and deferred filling its gap | Fixed |
| 2397 | Two voters had lost their disks, and the spare's acknowledgements did not count without history outside the primary's site. The shard committed nothing | Waited for the spare's copy. Fixed |
| 828 | A spare restarted at the limit of the log after its gap. It then refuses entries, so it cannot match the primary's log and skip again | Likewise. The controller would also have abandoned it, which the simulator's stand-in does not do |
| 8012, 18990 | A shard with a spare had no serving primary. The cause was not traced | Likewise |

The copy started only after 60 s without a commit, and the simulator allows 30 s. A plain timeout of 15 s would start every spare's copy after a partition, and nothing stops a copy. So it now also starts after 15 s without a commit during which the spare hears a primary or a candidate. That includes a partition that leaves it with another voter. All seven seeds pass with these two changes. A better rule would start the copy as soon as the primary reports that the spare's acknowledgements do not count.

## Beside release 1750bcff

A cluster of 16 shards was created with the release, and three nodes and two routers were restarted with this build. Site b was then stopped for 14 s under 24 writers: no spare started, writes paused for at most 1.21 s, and none failed or was lost. No commit used [lock leases](lock-leases.md) until the upgrade was finalized.

That run found that this build ignored the release's `placement.json` as corrupted. Its reader refuses a missing field, and the file had gained `primary_site` and a move's `kind`. `PlacementFile` now adds both. In a second run no file was ignored, also after a node was rolled back, and `set-primary-site` was refused until the upgrade was finalized. After that, a site loss gave spares.

## Real processes

256 shards with all primaries in site a, so that every shard needed a spare. All nine processes and 24 writers shared three cores. Site a was stopped with SIGSTOP, which like a power loss closes no connection. Each row is one run.

| Engines are opened by | All 256 spares vote after | Longest wait of a write: site loss | While the spares start | Second fault |
|---|---|---|---|---|
| 16 threads | 11.9 s | 1.15 s | 3.8 s; 30 primaries lost their quorums | 1.26 s, after SIGKILL at 20 s |
| 2 threads (chosen), on JVMs that were still compiling | 12.2 s | 1.13 s | 2.5 s; none did | 1.38 s, after SIGSTOP at 15 s |

No write failed or was lost. After the first run all processes were started again, and the original voters were back after 23 s, with no copy.

I had expected the start of a spare to be free. But each of four nodes opens 64 RocksDB databases and starts 64 replicas at once, which here took the cores from the event loops. What the remaining 2.5 s consist of was not traced, and they were not measured with spare CPU.
An engine that is created only when the spare copies would remove the cost.

Twelve mutants cover the rules above; existing ones cover the joint quorum, the learner and the skip.

Two tests changed. `UndetectableFaultTest` keeps B2 and R222 as expected failures for a fault before the spare votes. Its wall clock step beside a reboot, 35 s into a site loss, now passes in `SpareVoterTest`.

## Limits

- A second fault in the first 15 s, or two further hosts, still stop a shard. So can a site loss and a further host while a shard's one spare stands for a host that was down before.
- If c0 returns with an empty disk before the spare has rows, writes wait for one copy, because only site b has the history. `replace-node` warns of that.
- While a second host is down, the spare's gap cannot be extended, so its copy must end within the [limit of the log after a gap](log-only-voters.md#limits).
- A cluster of one or two shards has a site with one node, and so no place for a spare.
- The controller was not run with 1,300 real processes.
