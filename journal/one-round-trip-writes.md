# Writes in one round trip

## Problem

A router whose primary is in another site paid two round trips: 20 ms to the primary, 40 ms to commit, 20 ms back. The follower in its own site knew of the commit 40 ms earlier.

## Options

| Option | Cost |
|---|---|
| The router asks its follower about each commit | Two more messages per write, and a waiter with a timeout on the follower, since a failed statement logs nothing. Not built |
| **Commit ids name the router's event loop, which subscribes once per shard (chosen)** | One more message per write, none if the primary is local, and no state per write on the follower |

The client can now hear of a commit before the primary does. So a primary's uncertainty limit, and the limit below which `NOWAIT` waits for a PREPARE, are its last appended position.

## What it cost reads, which I had not expected

The acknowledgement now arrives 22 ms after the write's position, not 60. A read that must cover that position needs other shards closed through it, and a follower in its *primary's* site
learns of commits last, 40 ms after the append. Every read-only transaction on a router with steady writes waited for that.

So a point read now passes the uncommitted entries of its cut if none writes its key (`PendingEntries`). A later primary keeps a prefix of them and starts a lease above
the last commit, so the key has one value in that cut either way. This rule was not model-checked; the simulator and three mutants check it. Scans still wait.

Simulated: 18 shards, 2,000 writes/s from three sites, 40 ms, 1 ms per fsync. Milliseconds; one deterministic run each.

| Shared nodes | Write, p75 | Transaction of 10 reads: p50, p99 | Read after its own write, p99 | Strong read, p75 |
|---|---|---|---|---|
| Only the primary's reply | 82 | 3, 4 | 0 | 41 |
| The follower's too | 45 | 15, 21 | 17 | 41 |
| **And reads pass other keys' entries** | 45 | 4, 11 | 5 | 40 |

| One replica per node | | | | |
|---|---|---|---|---|
| Only the primary's reply | 82 | 12, 32 | 18 | 52 |
| The follower's too | 61 | 23, 47 | 31 | 52 |
| **And reads pass other keys' entries** | 61 | 22, 50 | 26 | 49 |

With one replica per node, a primary holds its disk batch for up to 30 ms, which the inference waits for, and no batches of closed positions exist. That layout misses the goal of 52 ms, and its
transactions pay 10 ms.

A cross-shard commit is acknowledged 40 ms earlier too, so a primary now also closes its position 25 ms after a PREPARE. Without that, a token read in another site took 20 ms.

## Decision: off by default

I took the simulated table to mean that the cost was gone, and made it the default. Real processes disagreed. The mix at 100,000 reads/s on 4 shards, on a quiet 32-core machine:

| | Only the primary's reply | The follower's too |
|---|---|---|
| Single-shard write, p75 | 93 ms | 53 ms |
| Point read, p99 | 9.2 ms | 22.8 ms |
| Read-only transaction, p50 | 8 ms | 27 ms |
| Read after its own write, p99 | 7.5 ms | 40 ms |
| Token read, p99 | 10 ms | 33 ms |
| Hits in the router's cache | 67% | 48% |

On 256 shards the hits fell from 45 to 31%, and the nodes' loops used 12% more CPU. Reads are the main job, so it is behind `-Dcellgate.followerAcknowledgements=true`, and half of the simulator's seeds use it.

The simulated load had no hot keys, no cross-shard writes and no cost for work. Two likely causes, neither checked: a follower that commits do not wait for gets entries late, so
`PendingEntries` cannot help it; and a cut that covers such a write is above the window of the router's cache.

## Waiting for a primary

A call without a primary polled every 20 ms. It now wakes when the route names another one, and otherwise asks the same again after 60 ms.

## The CPU of one write

sysbench `oltp_update_non_index`, 3,000/s on 8 shards, one profile of 10 s each on a shared machine. At that rate system calls take about 60% of the router's loops and half of a node's.

| Code | Share of its loops before | After | Changes, not measured separately |
|---|---|---|---|
| `router/commit` | 10.4% | 4.0% | Loops instead of five streams, and no reordering of one page |
| `node/primary` and `node/state` | 8.8% | 7.0% | A guard's lookup searches a few unapplied writes instead of indexing them; one continuation per commit instead of three |

The first version searched up to 16 *commits* in place. Under a bulk load each had thousands of rows, and that search became the second-largest cost of long tasks, so the limit now counts writes.

## Removed

The fix of [N23](bugs/N23-read-misses-repeated-write.md) makes a router remember the keys whose values a statement found already stored. Only the primary knows those: the log has the written keys alone.

| Option | Result |
|---|---|
| The follower's notification stands for every key of the shard | Correct. But reads of keys that nobody wrote then wait too: in `ResilienceScenarioTest` they took 15 to 30 ms, against a limit of 10 ms, in all 8 cases |
| Log the hashes of the keys that were read | Not built. It changes the log's format for a setting that is off by default |
| **Remove the setting (chosen)** | [alternatives/follower-acknowledgements.patch](alternatives/follower-acknowledgements.patch) has the first option |

`PendingEntries` and the last appended position in strong cuts stay, since a follower still serves a write before its primary knows of the commit.
