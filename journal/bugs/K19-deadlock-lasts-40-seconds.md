# K19: Transactions on four shards wait for 42 to 50 s while deadlock probes circulate

Verdict: partly fixed; the rest breaks no promise. Test: `WideWaitScenarioTest.cycleBehindHundredsOfWaitersEndsWithOneVictim`, `WaitForGraphTest`

Found by simulator seed 2012907 on f8e57f94, and taken for one deadlock that no probe found.

**Cause.** That guess was wrong. A replay printed every wait of over 20 s: 428 transactions queued for 10 keys, and the oldest of them kept finishing. No cycle of up to eight of those waits lasted from one sample to the next.
The waits were long because the seed offers more than its rows can take, as [seed 79645](../deadlock-detection.md) did.

The queue did stall once for about 6 s. In that time nodes dropped 1,700 probes at full connections, and found only two cycles. That these drops caused the stall is likely, and not shown.

**Fix.** A wait now sends four probes instead of one every 800 ms, and a [wait-for graph](../deadlock-detection.md#a-wait-for-graph-behind-the-probes) finds a cycle whose probes were dropped. [R58](R58-waiting-scans-depose-primaries.md) has the cost.
Any change gives the seed another schedule, so it cannot test the fix. Another seed can still build a backlog that outlasts the limit of `Liveness`.

Seeds 11041 and 19292 exceeded that limit on a branch that was not merged then. Both pass on 4145a5c1, where they have other schedules, so that shows nothing about the backlog.

Seeds 329201, 333556 and 338292 exceed it on fef2f8b9. In each, sessions that started in the first 16 s are still ending in the last second, so the queue moves. Two of them had no gap in any log.

So do 606395 and 687171 on fa3e6310, whose queues also move in the last second. The first stalls for 7.5 s, which looked like an undetected deadlock. It was a client that is idle for 7.4 s between two statements while it holds locks. The second's two stalls of about 4 s were not traced.
