# The CPU that replication costs

## Problem

At the baseline an idle node used 3 to 5% of a core (goal: 0.5%), and a follower 34 to 41% at 1,000 entries/s. A profile
had no hot method. The cost is per *batch*: a follower wakes for the append, wakes its disk thread, sleeps in fsync, is
woken again, acknowledges, wakes for the commit notification and reports. On these virtual machines a wake-up with cold
caches costs 60 to 200 µs, and the injected link adds a timer wake-up to each message.

## Changes

1. **At most one batch per 4 ms.** The first entry after a quiet period leaves at once.
2. **Closures.** An idle primary no longer logs an empty entry every 50 ms. Its heartbeat says "nothing after entry i
   will be at or below X", with X at most one lease above entry i, where the next primary starts anyway. Entries are
   needed only every 500 ms, for that bound and for freshness proofs. The heartbeat interval went to 100 ms.
3. **Only one follower gets prompt batches.** A commit waits for the slower member of the fastest quorum. The primary's
   own disk, its local follower and the two other remote followers have most of a round trip to spare, and get a batch
   per 0.4 round trips, at most 16 ms. That is still early enough for a token read in their site.

| Measure | Before | After | Changes |
|---|---|---|---|
| Idle node, % of a core, 8-core machine | 3.25 | 1.27 to 1.41 | 2 alone; an idle shard has no batches |
| Marketplace, 50,000 reads/s on 4 shards, server cores | 16.0 to 16.4 | 10.4 to 10.8 | 1, 2, 3 and both caches |
| Single-shard write p50 in those runs | 83.5 to 84.0 ms | 83.5 ms | |
| Staleness p99 in those runs | 99 to 110 ms | 115 to 119 ms | |

My first attempt to separate 1 and 3 ran on a virtual machine whose steal time varied (the same build idled at 3.3% and at 5.6%), and
meant nothing. The second changed the two intervals of commit 2534731, for one shard with 1,000 one-row UPDATEs/s from its primary's site.
It alternated the variants three times on a busy 32-core machine, and counted the five nodes' CPU without their compiler threads.

| Variant | Cores | Commit p50, ms |
|---|---|---|
| Neither | 1.44, 1.96, 2.06 | 42.1 to 42.7 |
| 1 alone | 0.94, 0.96, 0.96 | 44.8 to 44.9 |
| 3 alone | 0.76, 0.92, 0.91 | 42.1 to 42.5 |
| Both | 0.71, 0.65, 0.65 | 44.2 to 44.8 |

Each halves the CPU by itself. Change 1 saves another quarter after change 3, and costs every commit about 2 ms.

## Wrong guesses

- I first delayed every commit notification by 8 ms, so that the next batch would carry it. A test caught that a single
  write then reached the other sites 8 ms later. Notifications wait only when the last two batches were close.
- Acknowledging every second heartbeat would halve the idle primary's wake-ups, but a clock jump then took 249 ms to reach
  the primary, and a test bounds that at 200. Reverted.
- Two scenario tests and one failover test relied on idle entries to lengthen the log. They now write. The bound on an
  idle copy's proof age went from 200 to 700 ms, which follows from the 500 ms interval; a second reader checked both.

## Batches that commit themselves

At 100 writes/s, a shard of the full-size cluster, the four relaxed copies each took 55 batches a second, and a distant one needed a
second message to learn that a batch lacked only its own fsync. Its staleness was therefore two intervals plus half a round trip.

Now such a follower's batch waits the 2 ms until the primary and its near follower have synced, and carries that notice. One
interval of 32 ms gives the staleness that two of 16 ms gave. If the quorum does not sync within half an interval, the batch leaves
anyway. Two 2-shard clusters side by side, at 1,560 reads/s and 98 writes/s per shard:

| | Before | After |
|---|---|---|
| Replication packets per shard and second, without bare acknowledgements | 655 | 490 |
| Wake-ups of the log writers, and of the event loops | 1,270, 2,280 | 890, 1,960 |
| Cores per shard in those threads | 0.51 | 0.47 |
| Single-shard write p50, token read p99, staleness p99 | 83.5, 8.3, 98 ms | 84.0, 9.2, 96 ms |

Considered and not built:

- `O_DSYNC` and `O_DIRECT`. A C program that appends 400 bytes every 15 ms slept 3 times per sync in all four modes, and took 258 µs
  with `fdatasync` against 229 µs with both flags.
- An fsync on the event loop saves two wake-ups per batch, but one stall of the disk would stop heartbeats and reads.
- Rare batches for the replica that serves no reads. One token read that spills over to it would wait for 60 ms.

`idle-cost.md` continues with the idle node.
