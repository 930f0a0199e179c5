# Cut links, slow hosts and the pace of catch-up

**Problem.** A primary stayed where it was as long as it had a quorum. With two sites cut from each other, one side could not write. A host
with a slow disk or link kept its primaries. A rebuild at a fixed 16 MiB/s per follower filled a narrow link's queue for seconds.

All three need a view of node-to-node links that Raft's messages do not give: followers never talk to each other, and a node without primaries
measures nothing. So each node sends each peer node one report per interval, which echoes the peer's last one. That gives a round trip, a
two-way proof of the link, and the peer's own delay, with no cost per shard. Numbers are simulated unless they say otherwise.

## Reachability

| Option | Result |
|---|---|
| "The connection is open" | Not built. It lags by 2 s, so after a site loss a follower would look better connected for that long |
| Only a new echo proves the link | Two reports can fall between two of the peer's. After a site loss, two nodes then noticed it over 1.25 s apart, and the primary moved for nothing |
| **A repeated echo counts if it is at most an interval old (chosen)** | No such move in `FailoverTest` or `SiteLinkScenarioTest` |

When a site returns, nodes reconnect at different times, so an advantage that appears long after the loss must last 4 s instead of 1.25 s.
A lossy peer is lost by each node at other times, so a peer that reports itself slow counts as reachable for all.

## Slow hosts

Absolute limits would shuffle primaries in a cluster that is overloaded everywhere, so a node compares itself with its peers. A node's
round trips are compared with the least seen on each link, not with other links: a distant site is not a slow host.

A seed with replica moves found a node that stayed slow for good: a suspension had shortened one measured round trip to zero, which became
the base of its links. Only three samples in a row now lower the base.

Packet loss was the hard case. With 20% of messages held for 200 ms, a symmetric moving average missed the host in 4.5 s with one replica
per node, and with shared nodes it declared the host recovered once it had no primaries and so little traffic (primaries moved twice more). The
average now falls half as fast as it rises, and a slow node judges its recovery by the mean of its links instead of the median.

On real processes (6 shards, 1,000 reads/s, a busy shared machine, one run each), a node with a disk delay of 200 ms had no primary after 2.6 s.
Every shard had saved a write 2.7 s after a cut in both directions, 3.1 s after a one-way cut, and 2.4 s after a link began to flap.

That slower fall had a price which I found late: one pause of 300 ms kept the average high for over 1.6 s, and cost a node its primaries. An interval now
counts only if it has a high sample of its own. A real node that shared one core with 16 busy loops lost its primaries to timeouts within 4.3 s, but was declared slow
only after 7.8 s, because each late check counted for two intervals at most. Late checks in a row now count in full.

Nodes with one replica at first reported every 400 ms, to save idle work, and failed a scenario in five of eight seeds. All nodes now use 200 ms. Shared nodes pass
every scenario in ten seeds of ten. With one replica per node, disk and delay pass in all ten too, but three kinds of failure remained, and CI at first ran loss and starvation on shared nodes only:

| Failure with one replica per node | Seeds of ten |
|---|---|
| A host with 20% loss still had its primary after 4.5 s | 1 |
| One node was declared slow while all had 20% loss | 1 |
| One further move after a starved host lost its role. In the seed that I traced, the successor lacked three entries, so the handover became an election, and failback followed | 5 |

The false verdict arose when three of a node's four peers had a low average at the same time. A node now compares itself with the recent peak of their upper quartile, which halves in about 4 s.
CI runs every case in both layouts. In ten seeds, no uniformly slow cluster had a verdict. The third failure was the simulator's: it sampled whether a peer was running, and
did not count its messages, so it reset the connections of a starved host. The first failure remains in one seed of ten, which is not CI's.

## A slow host beside a cut link

On an overloaded machine, `PartitionIT` left a site without writes for over 30 s. Three primaries had called themselves slow, and one had handed its shard across the cut link.

| Cause | Change |
|---|---|
| A slow primary handed over to any eligible follower | Only to one that reaches as many voters |
| A slow follower was never a successor | It is one if it reaches more voters than a primary that has lost a site |
| The last report of a slow peer made it reachable for ever | For 5 s |
| Late event loops counted once by themselves, and again in each round trip | They are subtracted from the round trips. The effect on false verdicts was not measured |

A follower that is slow and also draining was handed the role in such a partition, and handed it back without end ([R171](bugs/R171-slow-draining-follower-oscillates.md)).

A primary whose disk had stalled looked only at its preferred follower, which usually waits for its next batch. It then stepped down with no successor, and could win the election itself.
`primaryWithASlowDiskDelaysNoCommitOfAnotherShard` failed in five seeds of ten. My first fix, a later campaign, left those five. Choosing among the followers that have been sent every entry fixed them.

## Test clusters on a busy machine

In one run of the integration tests beside other work, 7 of 120 clusters had a verdict, and the shared cluster, which gets no fault, had four. Each handover rolls back the transactions that hold locks for over 0.5 s.
The 20 verdicts in the logs of three runs had delays of 53 to 357 ms. They were not wrong: on a machine with more threads than cores, one process can be twice as slow as its peers for 1.6 s.

| Option | Verdict |
|---|---|
| A higher margin for everyone | A real host would keep its primaries while it adds several round trips between sites to each write |
| Wait longer for open transactions | Any transfer rolls them back after 2 s, and new ones wait meanwhile |
| No verdicts on loopback | The benchmark of slow hosts runs there |
| **A margin of 1 s in the integration tests (chosen)** | They no longer meet a slow host by chance, which once found the bug above. `SlowHostIT` and the simulator keep the default |

## Catch-up

A window of unacknowledged bytes would bound the queue best, but acknowledgements wait for fsyncs and belong to 200 separate replicas. The pacer
is a rate per peer node, steered by the round trip of the reports, as in LEDBAT. Snapshot chunks travel in parts of 64 KiB.

| Link | Data | Minimum | Measured | Longest queue |
|---|---|---|---|---|
| 20 Mbit/s | 24 MiB of log | 10.1 s | 15.6 s | 262 ms |
| 20 Mbit/s | 24 MiB snapshot | 10.1 s | 13.6 s | 283 ms |
| 100 Mbit/s | 96 MiB snapshot | 8.1 s | 12.9 s | 125 ms |

The price is the slow start: 12.5 MiB on an unlimited link took 3.8 s instead of 0.2 s. These runs had reports every 400 ms.
