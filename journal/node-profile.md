# A node's profile under writes

## Problem

The goal leaves the nodes about 7 cores for 400,000 reads/s and 25,000 writes/s. They use 6.0 at half of that.

Three of six nodes were profiled for 15 s at 51223360, with 256 shards, 20,000 reads/s and 5,000 writes/s. The cluster and the generator shared four cores of a busy machine, which they nearly filled.
Shares of 6,749 samples, without the compiler:

| Part | Share |
|---|---|
| Consensus polls; messages from peers | 11.5%; 6% |
| Statements on primaries | 11% |
| Log writes and syncs | 9% |
| Socket calls and epoll | 9% |
| Maintenance; of that, eviction | 8.9%; 5.7% |
| Reads; of that, RocksDB | 7.7%; 3.7% |
| Applying | 6.5% |
| Collector; RocksDB flushes | 4.5%; 2.1% |
| Batches of closed positions, with the reports that they cause | 4% |
| Change lists | 2.3% |

The largest single function is reading the clocks, with 3.7% over all parts.

In the simulator, with 256 shards on six nodes and uniform keys, a write takes:

| Writes/s | Appends with entries | Appends without | Acknowledgements | Polls |
|---|---|---|---|---|
| 6,000 | 3.6 | 2.0 | 4.2 | 14.0 |
| 25,000 | 2.8 | 1.8 | 2.6 | 9.7 |

## Changes that are only a patch

[The patch](alternatives/report-connection-reuse.patch) has no test of its own. With it, seed 354 of the simulator ends with a shard that cannot commit; without it, seed 384 fails the same liveness check. The cause is not known.

Shares are from one profile before and one after, which also had the larger eviction steps below. The total fell from 6,749 to 6,578 samples, which is within the noise of that machine.

| Change | Code | Before | After |
|---|---|---|---|
| A primary closes the channel of a [report request](outcome-collection.md) 1 s after the answer. A connection closes with its last channel, so requests had paid for TCP connections and handshakes | Requests and handshakes | 1.6% | 0.3% |
| A maintenance run with no eviction due does not visit open snapshots | Choosing the eviction target | 0.6% | Not measured apart |

## Rejected

Four evictions per history instead of eight took eviction on the loop from 5.7% to 3.1%, and the blocking threads from 9.1% to 9.3%. A version then stays in memory for up to 8.75 s instead of 7.9 s.
With it, a late PREPARE in `OutcomeScenarioTest` gets `EXPIRED` after `ABORTED`, which the test does not expect. So the steps are unchanged.

A busy primary skipped the poll after an acknowledgement of an entry that a quorum had committed in the last 20 ms. I expected 15% fewer polls.
The simulator counted 8% fewer at 6,000 writes/s and 4% fewer at 25,000. That is under 1% of a node's CPU, too little for another rule about leases.

## Not done

Replicas are still object graphs, and batches and reports still have an item per shard. Polls, peer messages and batches are 22% of this profile, so flat arrays for them alone cannot halve the cost.
Commit indexes in the batches of closed positions would remove at most a quarter of the messages.
