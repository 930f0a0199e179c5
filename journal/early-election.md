# Electing during a lease

**Problem.** [Held replies](reads-in-a-failover.md) make all writes wait while one shard closes no position. An election began 850 ms after a loss, so every write would have waited for over a second.

A replica that suspects its primary now campaigns and votes at once. The winner closes positions from its first commit, and defers everything else until the old lease has ended.

## The deferral

| Option | Verdict |
|---|---|
| A lease length from the victory, as modelled | Not built. Writes would resume later by the detection and two round trips |
| **Until the voters' promises end (chosen)** | Each vote carries what remains of its voter's promise. Every lease rests on one of those voters, which is the argument that held when they refused to vote. An election after a timeout defers almost nothing. This variant was simulated, not model-checked |

The winner also waits until its clock is a lease above its last entry, which replaces the jump of its clock. A promise lasts 900 ms, for the drift in [M603](bugs/M603-position-jump-hides-suspension.md).
A release is sent only on a newer term. A primary that steps down for a clock alarm or a fork sends none, since its clock may be behind what it served.
Seed 6298 had a revert of under 1 s, which raises no alarm. The primary had closed a position after a jump of its clock, forgot both, and released its lease; its successor then wrote below that position.
So a release names its sender's last entry, and a replica that has later or other entries of that term ignores it. A revert that no entry shows remains part of [L1](bugs/L1-undetected-revert.md).

Empty entries can now lie below a closed position. They change no row. `SHOW CUT` can give two log indexes for one position, which differ by such entries only.

### Why the promises suffice

A second model reviewed this argument against the code. It is not model-checked.

A lease rests on acknowledgements from a quorum, which shares a voter with the winner's quorum. That voter enters the new term before it computes its vote, and acknowledges no older term afterwards.
So its vote covers its last promise, and the winner counts the remainder from the vote's arrival, which only lengthens it.

| Case | Argument |
|---|---|
| Restarted voter | It starts with a promise of 900 ms, and refuses all votes for 800 ms |
| Unverified voter | Its vote counts only if all five vote. The old primary votes only after it has stepped down |
| Joint configuration | Leases and votes use the same `Quorum`, and a deferring primary changes no configuration |
| Chain of elections | A promise is never shortened, whatever the term, and a deferring primary has no lease. The last entry's position only rises |
| Transfer, release | Both come from a primary whose own deferral has ended and that has stepped down, and hold for the next term only |
| Drift | The 900 ms are split between two clocks, each within 10% of the holder's, which relies on 720 ms |
| Suspension | It lengthens a promise and a deferral, which use the monotonic clock. The holder's lease also counts missed time, as before |
| Forced recovery | It needs no quorum, so it was never covered: the missing replicas must not run |

## Suspicion

| Signal | Verdict |
|---|---|
| **A closed connection** | Chosen. A majority must have lost theirs |
| One node is silent for 150 ms | Rejected on paper: each such pause would roll back transactions. A silent node still takes the 850 ms timeout |
| Heartbeats between nodes every 20 ms | Rejected on paper: about 190,000 messages a second with 1,280 nodes |
| **A whole site answers no ping** | Chosen. A ping is sent only after 20 to 40 ms without any message, and only to a site that has written in the last 2 s |

The timeout follows the node's own late timers, its round trips and earlier silences, so an overloaded machine falls back to the election timeout.
In `SharedPoolScenarioTest`, five pauses of 220 ms of one node cause no election, and only the first of five pauses of a site does. No read takes over 25 ms in either.

## A site that returns during the election

An unrelated change shifted the simulator's timing, and one read took 1,093 ms after a pause of 220 ms. A sweep of the pause's length showed a window of 40 ms.
A candidate had won its pre-vote and entered the next term. The old primary's appends then arrived, so the voters denied the vote for its lease, and the candidate's term deposed it. The shard had no primary until the election timeout.

| Option | Verdict |
|---|---|
| No lease forbids a vote for the next term | Built. It contradicts two tests of the lease, and more than the window needs |
| Let a release end the deferral of later terms too | Not built. The model allows only the next term |
| **A granted pre-vote stands. The primary votes for a candidate of the next term, or campaigns in that term if its own log is longer** | Chosen |

The second half is needed because a resumed primary appends at once, so its followers' logs can be longer than the candidate's. Its campaign is a transfer to itself: it has ended its own deferral, has stepped down and has not voted in that term.
No safety argument above uses a denial. `SharedPoolScenarioTest`, 20 pauses of a site from 140 to 300 ms, one deterministic run each; the two halves were not measured apart:

| Pauses of 185 to 220 ms | Slowest read | Slowest write |
|---|---|---|
| Before | 158 to 1,135 ms | 960 to 1,919 ms |
| After | 1 to 2 ms | 290 to 325 ms |

The same shift failed `IdleLeaseScenarioTest`. A follower answered no heartbeat within 75 ms of its last acknowledgement. After a slow sync that acknowledgement was recent, but named an append of 250 ms earlier, so the lease lapsed for 70 ms.
It now also answers when the primary's send time has advanced by 75 ms.

## Changed checks

| Check | Change |
|---|---|
| `SinglePrimary`, `SnapshotsStayClosed` | They exempt empty entries, and test the first write after them |
| `PrimaryIsComplete`, one election per term | They run at the end of the deferral. A primary that is reverted into its deferral may end it twice. `SinglePrimary` also checks the winner of each term whenever a replica applies an entry |
| `newPrimaryStartsALeaseAboveItsLastEntryEvenIfItsClockIsBehind` | Replaced by the same assertion on the first write, in `EarlyElectionTest` |
| `readsThatWaitForAPrimaryAreCounted` | It required reads to wait in a site loss. Replaced by `readAboveAFailedShardIsCounted` and `withoutHeldRepliesReadsWaitAtMostForTheElection`, whose limit is 500 ms instead of 2 s |
| `readSeesAWriteThatItsPrimaryDoesNotKnowToBeCommitted` | Its clock advances in steps of 10 ms, since one jump now suspends the lease that it tests |

## A partition at 100,000 reads/s

256 shards on twelve nodes, on the quiet machine, three runs each. One run of 28e42ed3 was starved by its host, and is left out. The builds also differ in other changes.

```sh
SITE_CORES=7 SHARDS=256 UP_OPTIONS="--nodes-per-site 4" benchmarks/run-scenario OUT --warmup 35s --read-rate 100000 --scenario site-partition --fault-duration 12s --duration 27s
```

| Measure | 28e42ed3 | With early elections and held replies |
|---|---|---|
| Every shard wrote after | 1.59 to 1.68 s | 1.23 to 1.26 s |
| Read p99 in the worst second | 1,139 to 1,180 ms | 389 to 762 ms |
| Write p50 before the fault | 92 to 96 ms | 96 to 101 ms |
| Write p99 before the fault | 138 to 228 ms | 111 to 136 ms |

In each run, one of the three routers stopped holding replies 10 to 15 s before the fault, for an unknown reason. Both builds fall behind from the partition's tenth second, which was not profiled.
