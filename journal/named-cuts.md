# Named cuts

## Problem

Nightly jobs must agree with each other, and a token is only a lower bound: an export with another export's token had 104,218 refunds against 102,435.
Exports already held a cut as checkpoints on one replica in each site. What was missing is a name, a lease without a process that renews it, and a way for any router to read it.

## Where the name lives

Only the last option was built; the others were rejected by reasoning.

| Option | Verdict |
|---|---|
| A catalog object | Creating a cut would be DDL on every shard, need primaries, and invalidate every cached plan. The entry could outlive the checkpoints |
| The id is a hash of the name | A holder that missed a release would serve last night's rows under tonight's id |
| **The checkpoint's description has the name, and the id is the position at creation** | Any shard's replicas resolve it in one round. Of two cuts with one name the higher id wins, and all reads go by id, so no reader can mix two |

A replica refuses a second cut with a name that it holds, so of two concurrent creations at most one gets two sites of every shard, unless they choose different replicas.

## The lease

An export renews its cut every second, and a restarted holder stays passive until then. Nobody renews a named cut, so after a rolling restart no holder would have replaced a lost one,
and each would have a new 48 hours. Holders already list each other's cuts. A restarted one now takes the shortest lease that a peer reports, becomes active once a peer holds the cut too,
and releases it if a peer lists it as ended. That list also gives errors their cause. The checks run every 5 s: at 1 s, 256 shards would send 3,000 requests a second for two days.

The first `verify` run (4 shards, 4 minutes, 18 faults) passed, but `cuts list` then showed a released cut with a new lease: a site had been restored from an old disk, and the whole cluster rebooted.
A named cut now also ends when the cluster's clock is its lease, plus 5% or a minute, past its id.

## Creation time

On 256 shards and six nodes that shared one disk, under a machine load of about 120, the command took 2.4 to 3.5 s, of which `cuts list` shows 0.9 s to be the JVM's start. On 8 shards it took 0.7 to 1.5 s in all.
It flushes, links and opens 768 checkpoints. Answering before they are durable would meet 1 s anywhere, but a restart in that window would lose a cut that was reported as created.

## `read_shards`

A scan leaves out the other shards before it sends anything. A global index is still asked on whichever shard has the entry. Queries that need the router's operators are refused:
restricting each table of a join would drop the pairs whose rows are in different workers' shards.
