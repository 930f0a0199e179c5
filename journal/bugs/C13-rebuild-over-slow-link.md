# C13: A rebuild over 20 Mbit/s keeps disconnecting its peers

Verdict: not reproduced.

Found by a model on 711bf83, where write p99 rose to 3.6 s. Tried again by a model on real processes of 3400b777, **with a weaker fault**: a TCP proxy limited each connection to the rebuilt node separately.
The test machine has no traffic shaping, and the simulator no bandwidth limit.

Six nodes had 4 shards, and the clients and checker of [B7](B7-rolling-restart-on-saturated-hosts.md). One node with three replicas was killed, emptied and started behind the limit, after its peers had purged their logs.

| Limit of each connection | State sent | Rebuilt within | Single INSERTs meanwhile: count, median, slowest |
|---|---|---|---|
| 20 Mbit/s | 37 MB | 33 s | 32, 0.17 s, 0.40 s |
| 20 Mbit/s | 191 MB | 70 s | 91, 0.13 s, 0.67 s |
| 5 Mbit/s, so 20 for four peers | 154 MB | 195 s | 256, 0.10 s, 0.51 s |

No process logged a timed-out or overfull connection, no primary lost its quorum, and there was no wrong answer or lost write.

**What this does not show.** On a real link all connections share one queue and lose packets, so a transfer can delay another connection's heartbeats, and the traffic of the host's other processes.
The catch-up rate is still fixed at 16 MiB/s per follower, so the original symptom may remain there. A site loss during such a rebuild is [N58](N58-site-loss-waits-for-state-transfer.md).
