# Placement, sizing and disks

## Placement

- A site has at least two nodes. Two replicas of a shard never share a node, and share a host only if their site has just one.
- A range of shards uses one pair of nodes in each site. So a node replicates with 5 others, or about 8 if sites have an odd number of nodes.
- Primaries, and the replicas that serve a site's reads, are spread evenly over the nodes. The primaries of a lost node go to the four
  nodes of its range in the other sites. Its reads go to the other node of its pair.
- One failure affects every replica of the node, but never more than one of a shard. Three failed nodes of a range can stop many shards at once.

## Adding and removing nodes and routers

`add-router` and `remove-router` work alike. With `--data-dir`, the commands also start the processes and delete the directories of removed ones.

- A change needs a majority of the processes, and one that was added counts, so start it before adding more. Other hosts need no new topology file.
- Concurrent commands, `replace-node` included, make their changes one after the other. One that is killed during its change delays the next by up to 30 s.
- A site keeps at least two nodes and one router. An id is never used again, and a removal cannot be cancelled. Interrupting a command stops nothing.
- The removal of a node that is down ends when it returns, after `replace_after`, or with `cluster repair`, since it may hold the last copy of a cut. It does not end while the running nodes hold a cut for some shards but not all. A cut of which they hold nothing is lost with the node.
- A removed node deletes its data and exits; one that was removed while it was down keeps its data. A removed router exits once its clients have left, or after 45 s. Disable their services.
- To consolidate a cluster with a node per replica, add two or more nodes to each site, and run `cluster remove-node --single-replica-nodes`.
  Set `node_cache_mib` to 0 in the new hosts' file first, since it is per node.

### The controller

The node with the primary of shard 0 [moves replicas](replication.md#membership), in this order:

1. Off a node that is being removed, or is down, to another node of its site. For a node that is down, if its site has no room, to the site with one replica of the shard.
   A shard that lacks two voters replaces one after `replace_after`. One that lacks one waits six times as long, unless the node can no longer catch up from the log.
2. Back to the site that they started in, once that has room.
3. Within a site, until its nodes differ by at most one replica. Primaries and reads move with their replicas.

A node [copies](replication.md#copying-a-replica) at most four replicas at a time, and leads at most four moves. While it is slow or refuses reads, that falls to one.
A new replica copies the named and export cuts of the one that it replaces before it votes, one cut at a time. It links the tables that it already has. If a cut does not fit its
disk or the cut's disk budget, the move waits until the cut is released or expires. Any move but a repair gives way to the repair of its shard, and every move ends if its target is being removed.
A replica that is replaced keeps its data, also through a restart, while a dump or a slow scan reads from it, and until its shard has a primary and two voters hold each of its cuts.
One that [contradicts its primary](../../docs/site-loss-runbook.md#a-replica-contradicts-its-primary) is never deleted, and the removal of its running node waits for you.
No request depends on the controller. While shard 0 has no primary no move starts, and a new controller counts `replace_after` from the start.

Every process stores the added and removed processes and each shard's replicas in `placement.json`, and the controller spreads changes within about a second.
A node with an empty disk asks a majority of the processes which replicas are its own. After 3 s without a majority, it goes by the answers that it has.

## The topology file

| Field | Default | Meaning |
|---|---|---|
| `version` | required | 2, or 1 for a node per replica |
| `cluster_id`, `created_at` | required | Generated. Never change them |
| `cluster_generation` | Absent | Written by [`force-recovery`](site-loss-runbook.md#a-shard-has-no-quorum). Processes of different generations refuse each other. A process joins a higher one at its start, and keeps its own against an older file |
| `routers[]` | required | `id`, `site`, `host`, `port`, `mysql_port`, optional `http_port` |
| `nodes[]` | required | `id`, `site`, `host`, `port`, optional `http_port`. In version 1 also `shard`, of the one replica that has the node's id |
| `replicas[]` | required in version 2 | `id`, `shard`, and the id of its `node` |
| `changes[]` | | Written by the commands that add and remove processes: the fields of a router or node, and its `state` |
| `generation` of a router or node | 0 | Set by `replace-node`, which is how an [address changes](site-loss-runbook.md#replace-a-node) |

A file is refused unless it has exactly three sites, a router in each, five replicas of every shard [placed](#placement) 2+2+1, a replica on every node, and no host in
two sites. `routers`, `nodes` and `replicas` describe the cluster at its creation: add and delete no entry, since a data directory and a peer
with other replicas are refused. `cluster status` shows the present placement. There is no resharding.

## Security

| Connection | Protection |
|---|---|
| Admin command | The same, with the operator's certificate, so only `cluster create`, `start` and `down` run on a host. A host's certificate cannot drain, replace or force recovery. It can relay placement changes and propose moves, since the controller runs on a node. A removed host can only read the placement |

Certificates last 825 days, by the wall clock of whoever checks them, and an alert warns 30 days before they expire. After that, open connections continue but new ones fail, including those of
`status` and `drain`; renew, and run `cluster down` and `cluster start` on every host. To renew in time, run `cellgate certificates --renew`, copy the new files and do a rolling restart. There is
no revocation: after a key leaks, delete `ca.crt`, issue everything again and restart all processes. To use your own authority,
supply PEM files of the same names. A host's certificate needs its `host` value as common name and as subject alternative name,
and the operator's has the common name `operator`. Their keys must be RSA, P-256 or P-384, in unencrypted PKCS #8.
Without `--renew`, `certificates` fails if it cannot load the key of a valid certificate, and keeps each key that it replaces as `NAME.key.old-N`.

## Sizing

| Resource | Cost | Advice |
|---|---|---|
| Nodes | A node's one event loop is about 60% busy with 16,700 reads/s of the cluster and their writes | One node per 11,000 reads/s, with a core for its loop and more for its background threads. A large host needs several (`--nodes-per-host`) |
| Routers | About 42 µs of CPU per read | One thread per 10,000 reads/s, each with a core of its own |
| TLS | About 20% of the event loops, in the previous release | Add it to both |
| Network | 4.4 packets per read over all hosts, 3 of them from a router with remote clients, in the previous release | Check each host's packet rate, not its bandwidth |
| Connections | Each router thread opens up to one to every node that it uses | Raise the open-file limit above threads × nodes, plus clients |

For 400,000 reads/s that gives 36 nodes and 40 router threads before TLS, which is a projection. When a node fails, its reads go to the other node of its [pair](#placement),
and to other sites if that one cannot keep up. With one replica per node, run at most 4 nodes per core, with 0.5 GiB each. Give each client several routers, so that one slow host does not hold its requests.

Above a few hosts per site, choose the routers' hosts with `--routers` and set `router_threads`. The default of one thread per
core of every host multiplies connections and packets, and fewer routers have more cache hits. The first two routers of a site
are its trackers and share the reports of its nodes, so with hundreds of nodes give them fewer clients.

On a small host, a router's parallel collector stops all threads for about 7 ms once a second under load, and for about 150 ms every few minutes. To avoid that, set this for
`cellgate router` only, since other commands select their own collector:

```sh
CELLGATE_JAVA_OPTIONS='-XX:-UseParallelGC -XX:+UseZGC -Xms2g -Xmx2g -XX:+AlwaysPreTouch -XX:MaxTenuringThreshold=14'
```

## Memory

| A node with | New and idle | Heap limit | Collector |
|---|---|---|---|
| One replica | 85 MiB | 2 GiB; the heap follows its live data | Serial |
| Several replicas | Under 370 MiB with 213 | 4 GiB | G1 |

Under load, add the heap, the block cache, and write buffers of up to 0.75 times the cache and about 0.5 GiB. The cache takes memory only as it fills. `CELLGATE_JAVA_OPTIONS=-Xmx8g` raises the heap limit, and with it the
node's [memory budgets](architecture.md#storage). A node needs at least `-Xmx64m`.

With `node_cache_mib` 0, a node sizes its cache at its start: a quarter of the memory of its host or container, divided among the nodes that have its host name or an IP address of its machine.
Set the size yourself if nodes share a machine under different names, or in containers without memory limits. After adding a node to a host, restart the others there.

RocksDB may use half of the hard limit on open files: ten for each replica, and one for each table. Tables have 64 MiB, and compaction enlarges them up to 1 GiB if they could not all stay open otherwise.
Checkpoints of snapshots, exports and named cuts are opened when they are read, and the most recently read ones may keep a quarter of it. A router's heap can grow to a quarter of the host's memory, and it needs a descriptor and 40 KiB of heap for each [connection](sessions.md#limits).

## Disks

A row that is in neither a node's caches nor the page cache costs one random read of 4 KiB. It costs up to three if memory cannot also hold RocksDB's filters and indexes.
The rules below follow from the design. An uncached read costs a node about 100 µs of CPU on a slow virtual machine, a third of it on its event loop, so give a host with a fast disk several nodes.

| For each terabyte of tables on a host | Need |
|---|---|
| Memory | 16 GB with rows of 1 KB, and 64 GB with rows or index entries of 100 bytes. The default block cache then holds all filters (1.25 bytes for each key) and indexes (0.2% of the data). Add the heaps, and the rows that are read often |
| Open files | 50,000, for tables of 64 MiB. With fewer, tables and compactions are larger; below 8,000, reads must also open tables |
| Disk space | 1.25 TB, plus the log's share. A cut that is held while every table is rewritten takes up to 1 TB more |
| IOPS | None for data at rest; they follow from the traffic, as below |

| Need of a host | Rule | Example |
|---|---|---|
| Read IOPS | (1.5 × the rows that it reads per second + the rows that its primaries update) × the share that misses memory, and twice that as headroom | 20,000 reads/s, 2,000 updates/s and 10% misses: 6,400 |
| Write IOPS | Up to 500 log syncs per second for each node, at 2 to 10 operations each | 1,000 to 5,000 |
| Read latency | Under 1 ms: a node has at most 32 point reads in flight | 32,000 reads/s at 1 ms |
| Bandwidth | Compaction, plus an export's rate, plus at least 100 MB/s for each node while it sends or receives [replicas](replication.md#copying-a-replica) | |

After a reboot every read misses, so the host serves only its IOPS until its caches fill; it [refuses the rest](architecture.md#reads-that-miss-memory), which other replicas then serve. If a whole site is cold, routers also send some cached reads to another site.
`node_disk_reads` counts the misses of the node's own caches, so compare it with the device's reads in `iostat`.

```
DATA_DIR/ID/state/log      one log for all of the node's replicas, fsynced before every acknowledgement
DATA_DIR/ID/state/replicas/REPLICA/engine    a replica's RocksDB; state/engine if the replica has its node's id
DATA_DIR/ID/placement.json the cluster's processes and replicas, where they differ from those at creation
DATA_DIR/ID/damaged        the last state that was corrupted or unreadable; safe to delete once the node has rebuilt
DATA_DIR/ID/state/replicas/REPLICA/damaged   the same for one replica's engine
DATA_DIR/ID.instance       ties the node's instance to this boot; never back it up or restore it
/dev/shm/cellgate-*        the rollback-detection record, so that a node's replicas can vote again at once after a crash
```

A directory is locked while its process runs, and is tied to its cluster and id, as each engine is to its cluster and shard. A node with a corrupted log moves `state` aside
and rebuilds all its replicas from their peers; a corrupted table rebuilds only its replica. The log retains
[128 to 512 MiB](replication.md#the-log-and-catch-up), and [more while a node is down](#log-for-nodes-that-are-down). A slow or full disk affects every replica of the node.
A node restored from a backup catches up before it votes or answers, but three replicas of one shard
restored together cannot be detected. That loses writes, and if the backups are of different times, it can leave part of a cross-shard transaction:
to copy a whole cluster, stop all of its nodes first. Stop all routers before you restore all nodes, so that no statement or transaction spans the restore. After restoring a whole shard from backups that precede a forced recovery, restart the routers.

A running node survives a full disk, though not an exceeded quota, on which it can exit. But it needs 4 MiB to start. With less it deletes its retained snapshots, which other replicas also hold. If
that is not enough, it exits with a message that names the directory and the free space.

### Log for nodes that are down

While a node is down, each of its peers keeps the entries that it misses, so that it needs no copy when it returns. That takes at most `log_disk_percent` of the disk, and never
more than stays free above `log_reserve_percent`. So nodes can share a disk, and the log gives way when the data grows.
While a running node is catching up, its peers may keep log up to a third of their free space, even within the reserve. Otherwise a copy under writes would never finish.

Plan free space of twice the downtime times `cellgate_node_log_bytes_per_second`, plus the reserve. For two hours at 25,000 writes/s on six nodes, extrapolated from 3.5 MB/s with rows of 120 bytes:

| Rows | Log per node | Free space above the reserve | Least disk size at 25% |
|---|---|---|---|
| 120 bytes | 25 GB | 50 GB | 100 GB |
| 1 KB | 160 GB | 320 GB | 640 GB |

`cluster status` shows how much longer each node can stay down. The [controller](#the-controller) waits for it for up to 3 hours, but after 30 minutes replaces
one replica of each shard that lacks two. A replaced replica returns as a copy, so raise `replace_after` before a long outage of a whole site.
