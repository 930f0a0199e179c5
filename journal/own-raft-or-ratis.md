# Our own Raft, or Apache Ratis

## Problem

A shard needs a replicated log, and Ratis is the maintained Raft library for Java. Writing consensus is a known way to
lose data, so not using it needs reasons.

## What Ratis has and lacks

From its source at commit 37932bf60 (3.3.0-SNAPSHOT). It has pre-vote, leader leases, priorities, a segmented log and
snapshots. We have no membership changes, and it does.

| We need | In Ratis |
|---|---|
| Votes and acknowledgements of an unverified copy do not count | `LeaderElection` and `LeaderStateImpl` count a majority of the configuration. `VoteContext.decideVote` compares logs and priorities, and cannot know that a disk is old. Changing this is a fork of its safety core |
| A follower's time on each acknowledgement, and a proof on each append | New fields in its messages, or a second protocol beside it |
| A run that replays from a seed | It starts its own threads: follower timer, election, one appender per follower, event processor, log worker, state machine updater. 11 files of `ratis-server` read the system clock |
| One event loop shared with the node | Entries are applied on its updater thread |

## Footprint

Five idle JVMs on loopback with the same flags (serial collector, 128 MiB heap, one active processor). Ratis 3.2.0 over
gRPC with an empty state machine; ours is the log alone over Netty. Two runs each.

| | Ratis | Ours |
|---|---|---|
| Threads, follower | 23 to 29 | 15 |
| Threads, primary | 37 to 47 | 15 |
| Private memory, follower | 87 to 91 MiB | 52 to 53 MiB |
| Private memory, primary | 93 to 95 MiB | 60 to 63 MiB |

For 1,280 nodes on one machine, that is 33,000 to 41,000 threads with Ratis, above the `pid_max` of 32,768. I did not
compare throughput. My CPU comparison was invalid: it summed live threads, and Ratis's exit.

## Decision

Our own. The disk rule and the simulator decide it; the footprint only agrees.

## How the risk is covered

`RandomFaultsTest` passed 30,000 seeds of 60 faults each, checking agreement, three fsyncs before a commit, one
election per term, exclusive leases, complete primaries, freshness proofs and recovery. It found no fault in the
protocol, which said little until I planted 17. **Eight survived** the scenarios and 200 seeds. They need interleavings
that random faults rarely produce, so `ConsensusTest` scripts them message by message. All 17 are now caught.

| Planted fault | Random seeds failing, of 200 | Scenario | Scripted |
|---|---|---|---|
| Unverified copies count | 3 | yes | |
| Empty copies count | 2 | yes | |
| The mirror ignores the log | 0 | yes | |
| No lease promise | 6 | | |
| No wait after a restart | 0 | yes | |
| A proof names one entry too early | 45 | yes | |
| A vote ignores the log | 129 | yes | |
| No fsync of frames | 151 | yes | |
| Acknowledge before fsync | 0, before the check of three fsyncs was added | yes | yes |
| Commit an earlier term's entry by counting | 0 | | yes |
| A follower infers such a commit | 0 | | yes |
| No position gap for a new primary | 0 | | yes |
| A proof for an earlier process is accepted | 0 | | yes |
| Vote before fsync, or twice in a term (two faults) | 0 | | yes |
| Apply before the term is durable | 0 | | yes |
| Verified before its own fsync | 0 | | yes |

Two failures during development were real, though small. The freshness check read its clock before a simulated
mid-event pause and real time after it: a fault in the check. A duplicated greeting crashed `PeerLinks`, which took it
for a message; every message now starts with the version, and a bare one is ignored.

## Cost, and what is left

The log alone, five processes, 40 ms links, 200-byte entries, on a busy shared machine (load 10 to 60 on 32 cores).
Two runs each, one for the 500 ms row; CPU includes the JIT compiler and the timers of the injected links.

| Load | Commit p50 | p99 | CPU, primary | CPU, follower |
|---|---|---|---|---|
| Idle, an entry every 50 ms | | | 7 to 8% | 3.9 to 4.6% |
| Idle, an entry every 500 ms | | | 3.2% | 2.0 to 2.2% |
| 1,000 entries/s | 42 to 44 ms | 45 to 51 ms | 54% | 34 to 41% |
| 50,000 entries/s | 42 to 54 ms | 124 to 192 ms | 85 to 89% | 55 to 76% |

The cost is per group commit, not per entry. An idle follower's loop is scheduled 95 times a second for 2.6% of a core,
and its fsync thread takes 1.2%. **The goal of 0.5% for an idle node is missed eightfold.** Not yet tried:

- A minimum interval between group commits. At 1,000 entries/s nearly every entry has its own five fsyncs; 4 ms would
  cut those to a quarter for 2 ms of mean latency.
- Closing positions under the lease, with no entry and so no fsync, and an idle interval that follows read demand.

Kept, each measured alone:

- Growing a segment by 256 KiB of zeros, so that most fsyncs write no metadata: a 300-byte write and `fdatasync` on ext4
  takes 126 to 147 us, against 199 to 235 us when it extends the file (medians of three alternating runs).
- Followers that infer a commit from their own fsync: `ReplicationTest` bounds a remote follower's commit at 28 ms after
  the append, where the primary commits after 40 ms and its notice would take 20 ms more.

A start checks the whole log: 1.2 s for 197 MiB, in one run.
