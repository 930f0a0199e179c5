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

**I do not have separate gains for 1 and 3.** I ran them one by one on a virtual machine whose steal time turned out to
vary from run to run (the same build idled at 3.3% and at 5.6%), and those numbers mean nothing. By arithmetic, a busy
shard went from about five fsyncs per entry to 500 per second in all.

## Wrong guesses

- I first delayed every commit notification by 8 ms, so that the next batch would carry it. A test caught that a single
  write then reached the other sites 8 ms later. Notifications wait only when the last two batches were close.
- Acknowledging every second heartbeat would halve the idle primary's wake-ups, but a clock jump then took 249 ms to reach
  the primary, and a test bounds that at 200. Reverted.
- Two scenario tests and one failover test relied on idle entries to lengthen the log. They now write. The bound on an
  idle copy's proof age went from 200 to 700 ms, which follows from the 500 ms interval; a second reader checked both.

## What is left

An idle node wakes about 60 times a second: 10 heartbeats, each twice with an injected link, 10 maintenance runs, 4
keepalive ticks, 2 entries with their fsyncs, and acknowledgements on a primary. At 0.5% of a core there is room for
about 25. Staleness under 200 ms needs the 10 heartbeats and their reports, so the goal needs one process to host many
copies and share them. The design has one process per copy, and this was not tried.
