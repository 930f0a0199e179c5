# A primary site

## Problem

The checkout of Vendure, an open-source shop, took 12 to 17 s, against 1 s on MySQL, because two of three statements went to a primary in another site. With all primaries moved beside the application it took 1.2 s, but they failed back after 20 to 30 s.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Drain the other two sites | `drain` refuses that, and it would also stop their reads |
| A setting that each node reads, and that overrides the order of preference | Nodes that have different values hand the role back and forth |
| Sort the initial replicas by the site | That order is part of the cluster's identity, and cannot change while it runs |
| **The controller reorders each shard's voters** | The order is already a log entry, which elections and failback follow. So all replicas agree, and nothing can flap that could not before |

The choice is an entry of the [placement map](placement.md) with a version, so it merges like the others. The topology file records it. A hand-written `primary_site` is refused, since it would have no version to win by.

`VoterSites` gives each index of a shard's voters a site: the primary site twice, and then the initial order without it. The planner already moved a voter whose site differs from that of its index, so a third of the shards get their second replica with no new rule, and clearing the site moves them back.
The third voter alternates between the other sites, so both take primaries after a loss.

A primary that accepts a new first voter hands over at once. The failback delay is for a replica that keeps failing.

## Result

An ORM's checkout of seven statements and COMMIT, with foreign keys and a unique key. 256 shards, 40 ms between sites, and all processes on three cores. Medians of 20 checkouts, and of 6 in the last row.

| Cluster | Time |
|---|---|
| Release 1750bcff, on six cores | 373 to 386 ms |
| From the primary site, in two runs | 91 and 75 ms, of which COMMIT takes 53 to 56 |
| From another site | 460 ms |

The loss of the primary site, with all 256 primaries, stopped no write for more than 1.15 s ([spare-voter.md](spare-voter.md#real-processes)).

## Not done

- The read mix was not measured with and without a primary site.
- In the first minute of that cluster, whose JVMs were compiling on three cores, primaries lost their quorums 85 times, and slow nodes handed over some 150 times. Two nodes lead all shards, so they saturate first.
- A shard that is in a move is reordered only after it.
