# Placing replicas on shared nodes

## Problem

With a node per replica, 256 shards are 1,280 processes. Once a node hosts many replicas, the placement decides how many links a node
has, and where the work of a failed node goes.

## Options

| Option | Peers of a node, at 20 nodes per site | Result |
|---|---|---|
| Each replica on the least loaded node of its site, as hosts were chosen before | Up to 59 | Not built: nearly every link would carry one or two shards, so nothing batches |
| A range of shards uses one pair of nodes in each site | 5 | Chosen. The cost is that a lost node's reads all go to its partner |

The peer counts are arithmetic, and `PlacementTest` asserts the second. Nothing here was timed.

## What went wrong

- The first balancer counted primaries and their successors per node only. The totals were even, but the choices alternated in step:
  of 24 shards, a lost site's 8 primaries went to two of the four surviving nodes, 4 each. It now breaks ties by the count per failover group (the successor's
  site for a primary, the primary's node for a successor), and they go 2 to each node. Ranking by that count first made the hosts uneven, and `PlacementTest` failed.
- `verify` killed "the primaries of some shards", which on six nodes can be all nodes. It now adds a node to a fault only while every shard keeps three replicas.
  Lost disks needed no change, since one fault loses the disks of one site at most.

## Compatibility

A placement with a node per replica is still written as version 1, and its checksum has no node ids, so `identity.json` of an existing node matches.
The order of preference as primary still follows from the shard number and the replica ids, in both versions.

A replaced node was fenced among the five replicas of its shard. Two nodes now must agree on the generation of every node of each shard that both host.
Agreeing on all nodes would be simpler, but one uninformed node would then lose its links for shards that the replacement does not touch.

A node with no replica is left out of a new cluster (one shard has five nodes) and refused in a file, because replicas cannot move to it yet.
