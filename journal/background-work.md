# Background work yields to foreground requests

## Problem

Each kind of work had its own limit, or none. Catch-up had 16 MiB/s per follower and 64 MiB/s per node. An export was refused by a replica with a read backlog or 250 ms of apply lag.
An index build ran on all shards at once, and took the median write from 90 ms to 2 to 7 s.

## Decisions

| Question | Choice | Alternatives, none of them built |
|---|---|---|
| Signal | The delay of a probe through the event loop, the primaries' queue and the apply queue; a read backlog; the log's sync time. Probes run only while foreground requests arrive | The loop's lateness alone stays near one slice however long the queues are. A constant timer costs 1,280 idle nodes their idleness |
| Target | Fixed: 4 ms for 95% of the time | A target relative to a measured baseline drifts upward during a build of hours |
| Unit | Estimated nanoseconds of work per second | A byte of an index costs hundreds of times a byte of a copied file |
| Between kinds | Each kind has its own queue at the common share | In one FIFO queue, a copy's 64 KiB would wait behind 172 index batches. With priorities, an export would time out during a rebuild |
| Peers | A congested peer lowers the share too, since followers apply what a primary indexes or sends | The price is that one overloaded node slows all background work to the least share |
| Schema jobs | The router gets a permit before it begins a batch's transaction | Delaying the transaction on the node would age its snapshot. The price is one round trip per page |

`ReadScheduler` and `catchUpBytesPerSecond` are deleted, and so are the three tests and two mutants of those fixed rates. `BackgroundThrottleTest` replaces them.
The test that stalled commits lift the rate had lost its rate, so `UnflushedBacklogTest` checks that for entries. `BackgroundThrottleTest` checks it for file copies.
Deleting the export's refusal at 250 ms of apply lag was a mistake, and it is back: a replica that is behind gets no reads, so it never counts as congested.

## Measurements

One run on a quiet machine, whose figures are in [the manual](details/resilience.md#background-work). There was no run without the throttle, so its own gain is unmeasured, and no constant has been tuned.
**The goal of twice the normal p99 was missed in all three cases.** The causes below are guesses.

| Case | Seen | Guess |
|---|---|---|
| Index | Medians unchanged, p99 23 and 4.6 times normal, 6 errors | The catalog transaction at the start holds the table's statements on all shards for about 300 ms, which is 2% of a 15 s run. The first scan of each shard also needs no permit |
| Export | Median read 218 ms | Each start flushes and checkpoints 768 engines, here on one disk, and nothing throttles that. The tables had only about 120 MB |
| Catch-up | Median 5.5 s, 62,867 errors | The load was at its limit before: with 200 sellers, cross-shard writes had a p99 of 4.9 s with all nodes up, and they share the clients' pools. The survivors reported congestion in most intervals of the outage. The run cannot separate that from the catch-up |

## The throttle against the fixed rates

`background_work.py node site --read-rate 50000 --write-rate 12500 --downtime 35 --duration 20` on 32 cores, once per version. No run had a wrong answer or a copy.
The old version's CPUs waited 87 s for their host and the new one's 23 s, and the versions differ in much else, so this shows no gain of the throttle itself.

| Down | Version | Catch-up | Point read p50, p99 | Errors | Site c's read p99 in the first second, before the restart |
|---|---|---|---|---|---|
| One node | 28e42ed3 | 15.2 s | 132 ms, 4.3 s | 2 | 4.1 s |
| | Throttle | 14.4 s | 198 ms, 2.5 s | 0 | 0.3 s |
| Site c | 28e42ed3 | 13.6 s | 301 ms, over 1% failed | 84,936 | 9.6 s |
| | Throttle | 12.9 s | 29 ms, 3.9 s | 0 | 2.6 s |

The throttle stays. Most of the latency precedes the restart, but not all: during one node's catch-up, site c's read p99 rose from 0.3 to 2.7 s, for a reason not found.
The survivors were congested in most intervals, so the share was probably at its minimum, and acted as a fixed rate.

The load of the first catch-up run (`--buyers 200000 --read-rate 25000 --write-rate 25000`, here with `--downtime 28 --duration 18`) collapses before the node returns. Over 1% of requests failed from the first
measured second; in all, 681,120 failed, and 11 writes/s succeeded. 28e42ed3 had not finished the same run at its timeout of 110 s, and printed no latency.

The checkpoints of an export now have [a queue of their own](export-start.md).
