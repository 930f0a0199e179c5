# Rare cases of recovery

## The site stays down

The repair copies two thirds of the data. Under requests, a node has [copied](replication.md#copying-a-replica) about 100 MB/s. At that rate 3 TB on two nodes per site
need 83 minutes. This time is extrapolated from 2 GB. It falls in proportion to the number of nodes.

## Replace a node

To keep its id and address instead, start the node with an empty data directory, on its machine or a new one. Should the old process still be alive, its peers
[refuse it](replication.md#quorums-old-disks-and-empty-disks), and it stops. Keep that machine off: started again, it takes the node back if a peer still reaches it at that address.
A node that logs "No peer has connected" does not replicate until its address leads to it. For a new address, in the same site:

`replace-node` informs every running process, which stores the new address, and rewrites the topology file. It lists the
processes that it could not reach: give them the new file before they start. No older file undoes a stored address. Should the old node be alive, informed processes refuse
it, and informed nodes refuse uninformed ones. The new node starts empty, and each of its replicas counts toward a quorum
only after it has caught up. The new host must not have another replica of the node's shards, unless it is the site's only host.

To replace a host with its router and all its nodes, give `--old-host db3.example` instead of `--id`. To rebuild a site, do that
for each of its hosts.

| Message | Action |
|---|---|
| The file "lacks an earlier replacement" | Nothing was changed. Use the current file, or copy the listed host, port and `generation` into this one. If processes have different addresses for one generation, put one that you do not want into the file, and replace the node once more |
| Running processes "did not store" the address | Correct the listed cause, such as a full disk, and repeat the command with `--id` |

Editing a node's `host` in the file moves nothing: its peers keep the stored host, and the node does not start there. To rename hosts that keep their data,
stop every process of the cluster, give all hosts the edited file and their certificates, and delete `addresses.json` from each process's directory.

## A shard has no quorum

   recovers by itself. A node whose log returns EIO keeps its data and does not listen while too few peers run: repair its disk, or else move its `state` directory away.
   A node that was restored from a backup older than its replica of this shard starts that replica only once this shard and shard 0 have primaries. If the quorum needs it, stop the node, move its data directory away, and start it.
   If a replica's note says that others have "committed another history", choose one history; `force-recovery` refuses until then. If that replica was restored from the wrong backup,
   stop its node, move its data directory away, and start it. To keep its data instead, empty each of the others: stop its node, move the replica's `engine` directory away, and `state/log` too
   if that was the node's last engine, and start the node.
   After a forced recovery or a restore, the higher term does not show which history is more recent. Move away the data directory of each node that missed the most recent of them, or empty its replica as above.

   It changes nothing. It shows the term and index at which each replica's log ends, and states what may be lost: acknowledged writes that the newest running
   log lacks, and this shard's part of cross-shard transactions among them. It fails after 30 s if a replica is still starting, or if the newest replica cannot compare its log with another running one, because it
   cannot reach it, a disk is stalled, or it has purged the last commit of that one, which is more than 32 terms old or precedes the conversion of the log by an upgrade.
   Repair the cause, or stop or empty the replica whose data you give up. It also lists the nodes and routers that did not answer, which the recovery will fence.
   It refuses if another shard needs one of those nodes for three verified replicas. Reconnect the node, or add `--accept-quorum-loss`: that shard then loses no write, but waits until all five of its replicas run.
4. Repeat it with `--accept-data-loss`. The shard continues from the newest log that this run lists, and waits if that replica fails or
   is cut off. Repeat the command without that replica only if its data is lost for good.
   The command first writes a new `cluster_generation` to the topology file and to every process that answers. All connections between processes close once, so open transactions fail on every shard.
   The file must be writable, and loses its comments. Repeat a command that was interrupted; that can wait up to 30 s for its lock.
5. Copy the topology file to every host that stays in the cluster. Start or restart the processes that did not answer, if they can return and you have not rebuilt or replaced them; the cluster refuses them until then.
   If they kept serving, copy their data directories first. Their replicas of this shard discard the lost writes, and their other replicas keep their data but start unverified. Then reconcile the shard's recent
   writes with the application's records. The routers [repair the catalog](sql-schema.md#how-a-change-takes-effect) and rebuild global indexes by themselves; check
   `SHOW INDEX` for indexes that stay at `Visible` = `NO`. The shard's retained snapshots are released (error 9006), so start running dumps and
   exports again. Include the other shards in the reconciliation: they can keep their part of a transaction that this shard lost, or all abort one that was acknowledged.

If none of the running processes knew the shard's latest moves, three replicas can miss the recovery. Start such nodes one at a time, each connected to the new primary.

A returning replica that holds an earlier forced recovery, which the topology file and all running processes had missed, can [stop with `CONFLICT`](../../docs/site-loss-runbook.md#a-replica-contradicts-its-primary) instead of discarding its writes.

If you later restore the whole shard from backups that precede this recovery, keep the current topology file, and restart every router. A running one uses no replica that has missed a recovery it has seen.
