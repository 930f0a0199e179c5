# Placement data and the controller

## Problem

Shards could change their replicas by joint consensus, but the topology file was the only list of nodes and replicas. Reports named a
replica by its index in that file, and the handshake and `identity.json` held a checksum of it.

## Where the placement lives

| Option | Verdict |
|---|---|
| Rows in shard 0 | Not built. A process needs the placement to find shard 0, so each needs a stored copy anyway, and a forced recovery of shard 0 could roll back every shard's entry |
| A Raft group of its own | Not built. It needs its own membership changes, repair and forced recovery |
| A map whose entries only advance, stored by every process | Chosen |

Each shard's log already orders its configurations, so the map only repeats the newest committed one, by (recovery epoch, version). A process goes from
active to leaving to removed, and no id returns. Merging is a maximum per entry. The cost: a removal cannot be cancelled, and concurrent
commands need a [lock](#concurrent-commands).

The desired placement is not stored. It follows from the node list, the initial site of each voter index, and the present placement. The checksum
stays, over the initial replicas, so no stored identity changes.

## Safety

- A learner starts only once a committed configuration names it, and its id has that configuration's version. A proposal that is lost therefore never ran.
- A retired replica is deleted once a majority of the processes stores a map without it, and a node with an empty disk asks a majority. Answers from other
  empty disks count, or a forced recovery with wiped nodes could not start. So this rests on the limit on empty disks, as the shards do.
  After 3 s without a majority the node goes by the answers that it has; [merge-server.md](merge-server.md) says why.
- Two controllers are harmless, since a proposal is a compare-and-set on the shard's version.

## Concurrent commands

Two additions of one id merged into different maps on different processes, whose nodes then refuse each other's address bindings. Two removals could
take a site's last two routers, and two local additions could choose the same ports.

| Option | Verdict |
|---|---|
| A deterministic winner of the merge | Not built. A stored address binding cannot be replaced at the same generation, and it covers only equal ids |
| Both conflicting entries become removed | Not built. It needs a nonce in each entry, and covers only equal ids |
| A lock from the reading of the map to its announcement | Chosen (`ResizeLock`, `ConcurrentResizeIT`) |

Each process grants the lock in memory for 30 s. A command needs every process that answers, and a majority. It renews the lock and compares the map again just before it announces.
A process refuses the announcement if another command has taken the lock meanwhile ([K81](bugs/K81-stalled-command-outlasts-its-lock.md)).
Two conflicting changes remain possible if an announcement reaches only processes that are then cut off, in which case the command fails and says so.
The bindings then still keep two nodes with one id out of overlapping quorums.

## Spreading it

Periodic gossip would cost an idle node a connection, with its TLS handshake, every round. Instead the controller polls every process once a second
over open connections, and sends only the difference. A process asks by itself after 8 s of silence: a router asks all, and a node three.

## Which replicas move

Recomputing the initial layout for the new node count keeps groups of shards on the same five nodes, but going from n to n+1 nodes moves nearly everything.
The greedy plan moves half of the replicas for 6 to 12 nodes, the minimum, and balances primaries, successors and read replicas separately. It takes the highest
shards first, which keeps ranges together only roughly: after growth a node can have more peers than in a new cluster of that size.

## Routing during a move

Switching routers at the final configuration would leave a site whose only replica moves without local reads for about a second. So routers track six
replicas. The outgoing one gives up the primary role when the learner appears, and reports itself unreadable from the joint configuration on.

## Runs

One run each, on a machine whose 32 cores other work kept oversubscribed (load average 70 to 100), so the latencies say little. 256 shards, 20,000 buyers,
1,000 reads/s, with `benchmarks/measure-resize`. No request failed and no answer was wrong.

| Change | Replicas moved | Time | p99 of point reads over the run |
|---|---|---|---|
| 6 to 12 nodes | 614, counted from the start of `cluster moves` | 49 s | 1,065 ms |
| 12 to 6 nodes | 638 | 55 s | 48 ms |
| Repair of a lost site | 170 | 16 s | 4.6 ms |

The first run had a stall of about 3 s, 30 s after the last move, in which one added node lost its primaries. Its cause is not known.

## What went wrong

- `verify` failed during a consolidation, because it looked for a named cut on the replicas that it knew at its start. A listing now asks for the placement when a replica does not answer.
- Asking the cluster for the placement in every command broke `cellgate certificates`, which runs before any certificate exists.
- The generations in the handshake depended on which shards two nodes share. Two nodes with different maps would have refused each other, and so the exchange that
  reconciles them. Any two nodes now agree on all replaced nodes.
