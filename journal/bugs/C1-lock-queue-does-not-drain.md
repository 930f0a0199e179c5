# C1: A lock queue has not drained 30 s after the last fault

Verdict: fixed. Test: `LockQueueScenarioTest.backlogOfDeadlockingTransactionsDrains`

Found by the simulator: seed 79645, the only failure of 100,000 at commit 8202c94. On another commit a seed has the same cluster, load and faults, but other timing.

## Cause

The first guess was that `SERIALIZABLE`'s shared locks starved. The trace shows transactions that finish roughly oldest first, but slowly: the faults left hundreds queued for eight rows,
and most of those ended as deadlock victims. Each deadlock stopped the whole queue until it was found. Only the youngest member's probe could find it. That member had waited for long, so its
next probe was up to 150 ms away, and crossed a router for every edge, even within one shard. Probes were 1,157,000 of the trace's 1,261,000 lines.

## Fix

Each new wait or grant probes at once, and the probe records the youngest transaction on its path. Edges within a shard need no message. Repeated probes remain for edges that appear
without such an event, at delays that double from 50 to 800 ms.

With the fixes of the lock table applied to 8202c94, seed 79645 has as many faults and passes: no lock timeout instead of 41, and 452,000 events instead of 1,643,000.
The scenario queues 300 transactions on eight rows, in both layouts:

| | Drained after | Commits |
|---|---|---|
| Before | 22.5 and 23.7 s | 117, 129 |
| After | 17.8 and 17.6 s | 135, 135 |

Wound-wait needs no detection, but rolls back transactions that only queue.

## The seed is still at the check's limit

It failed again on b7c6b2fb, as the only one of seeds 45,001 to 80,000, and passed on 88b88fbf with no change to the lock table. So a pass of this seed depends on timing, and proves little.

Its trace on b7c6b2fb shows overload and no stall. For 70 s its open-loop clients start 11 transactions a second on the same few rows, with 80 ms between sites. That leaves 322 in the queue, which then end at about 10 a second,
roughly 4 by commit and 6 as deadlock victims. The five pauses of over 0.6 s each match a client that idles in its transaction. Two transactions remained when the check's 30 s ended, the older 48 s old; a lock wait may take 50 s.

The check and the workload are unchanged. Passing with a margin needs more throughput on contended rows, which was not attempted.

## Cost

One more message for each lock wait that ends inside a transaction. A workload that offers more than its hot rows can take still builds a backlog, which ends with 1205.
