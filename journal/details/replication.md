# Replication

Each shard is a Raft group of five replicas on three sites. An entry is committed once it is fsynced on the primary and
on a quorum. `NodeReplication` is the entry point of the `replication` module, and starts a `RaftLog` for each replica of a node.

| Package | Job |
|---|---|
| `consensus` | The protocol, with no thread, timer, socket or write of its own |
| `log` | The node's shared log, each replica's in-memory tail, and the rollback-detection record |
| `peer` | Connections between replicas |
| `copy` | The transfer of files, for [new replicas](#copying-a-replica) and retained snapshots |
| `health` | A node's measurements of itself and its links: reachability, silent sites, slow hosts, and the pace of bulk data |
| `clock` | The evidence that a machine was suspended or reverted, for the whole process |
| `disk` | The file interface that the simulator replaces |

## Quorums, old disks and empty disks

A restarted replica cannot tell whether its disk was restored from a backup, so it starts **unverified**: it answers no
read, and its votes and acknowledgements count only if all five replicas agree, on an entry created or a campaign begun
after its restart. A quorum is **three verified replicas, or
all five with at most two empty disks**. A replica becomes verified in one of two ways:

- It has fsynced a committed entry that was created after it restarted.
- Its disk is at least as new as its node's **rollback-detection record**, which names the log's last frame and the verified replicas, in tmpfs. The record survives a
  process crash but not a reboot, and is trusted for 10 minutes. It is written again within a second if it is removed. Never back it up or restore it.

| Event | Result |
|---|---|
| A process restarts within 10 minutes | Verified at once, even while a site is down. Not after the `cluster down` of a whole local cluster, which deletes the records |
| One or two replicas reboot, or get old or empty disks | They catch up and are verified |
| A third replica reboots while a site is down | The shard waits until that site returns |
| Power is lost everywhere | The shard resumes when all five replicas run |
| Three disks are empty | The shard waits for an operator |
| After a restore of the whole shard, one or two disks are restored from later backups | A voter whose commits a candidate lacks counts as an empty disk, so three verified replicas keep their history, and the restored ones [stop](../../docs/site-loss-runbook.md#a-replica-contradicts-its-primary). With fewer verified replicas the shard waits for an operator; this is not detected if over 32 elections lie between the backups |
| Three disks are restored from backups together | Not detected; later writes can be lost |
| A log or table file is missing, corrupted or returns EIO, or log writes return EIO for 5 s | Reads fail over. The replica sets its data aside and rebuilds as an empty disk (for the log, every replica of the node), at most three times per process; EIO before the previous rebuild has ended does not count. A corrupted table stops only its replica, which stays stopped after three rebuilds; a node with one replica exits |
| EIO while fewer than three other replicas of the shard run with data, as in an outage of shared storage | The replica keeps its data and opens it again every second, until that works or three others run. For the log, or a node's only replica, the whole node does, and it does not listen meanwhile. It then is primary only if no other replica can be, until three others run with data. A node waits while `stat` of `state` fails too. A reopened replica is verified if a restarted process would be |
| EIO in another operation below `state`, such as creating a directory or writing an engine's `OWNER` file | No data is discarded for it. The replica or its node stops, and tries again every second |
| A retained snapshot's file is missing, corrupted or returns EIO | The replica drops that snapshot |
| An fsync of the log fails | The frame is written again, also after a restart |
| `identity.json`, `addresses.json` or `instances.json` is empty or corrupted | It is treated as missing. Without one of them, a node starts unverified |
| `generation.json` is empty or corrupted | The process takes the `cluster_generation` of its topology file, and a node starts unverified |
| Another I/O error, such as a missing permission, a descriptor limit or a quota | No data is discarded. Log writes are retried, and a query gets 9002 and fails over. Otherwise the process exits |
| An engine belongs to another cluster or shard, or has no `OWNER` file and a last entry that the log lacks, or a node with several replicas has a log and no engine | The node refuses to start |
| The primary lacks an entry that a replica knows to be committed, also from before a restart, and no recovery was forced | The replica [stops and keeps its data](../../docs/site-loss-runbook.md#a-replica-contradicts-its-primary) |
| The last frame of a log is torn or corrupted | The frame is dropped, and the disk is treated as old |
| A disk is full | The replica acknowledges nothing new, and retries every 200 ms |

A node is a new **instance** unless it restarts in the same directory and boot. Nodes store and pass on the latest instance of every node before they replicate, and refuse earlier ones.
A new instance counts only once a peer has reached it at the node's address, so a second start that fails to listen, or listens elsewhere, changes nothing.
Once a rebuilt node is verified without a forced recovery, its old process is in no quorum, and stops when it reaches a peer that knows. A directory that was superseded
returns as a new, unverified instance when it is started at the node's address again, whatever its rollback-detection record says.

While there is no quorum, each replica's status gives the reason:

```
no primary: a quorum is 3 verified replicas, or all 5 with at most 2 empty disks; a-0 is unreachable,
a-1 is unreachable, b-0 has restarted and is unverified, b-1 is verified, c-0 is verified;
this log has the commits of b-0, c-0
```

**Accepting data loss** on every reachable replica makes them count; three must be running. The command refuses while the newest log
[may lack commits of another running one](site-loss-runbook.md#a-shard-has-no-quorum). The replicas elect no log that is older than the
newest one that the command listed, so the shard waits while that replica is down or cut off, until the command is repeated. A restart, a
clock alarm or 55 s with no election ends a replica's acceptance. Writes that only the missing replicas held are lost, and a replica that later returns with them applied
rebuilds, without its node's other replicas.
A replica with commits that a candidate's log lacks counts as an empty disk in that election, even if it is verified, until data loss is accepted again.
It first moves every process that answers into a new **cluster generation**. The others are refused until they start, unverified, with the new topology file.
Stop them, and the old machines of rebuilt or replaced nodes: three that keep running can continue as a separate cluster.

Such a recovery raises the shard's **recovery epoch**, which is its term without the low 20 bits. Routers then drop their
cached rows, catalog and id blocks, and use no replica of an earlier epoch until they restart. A transaction that the shard no longer knows commits on its other participants if one of
them has committed it, and otherwise aborts on all, even if it was acknowledged. Before an abort, each of them logs that it ignores
decisions from older votes. The shard's snapshots that were retained before the recovery are released.

## Suspended and reverted machines

A suspended machine's monotonic clock may stop. A machine that is reverted with its memory also gets back a rollback-detection
record that matches its old disk.

| Evidence | Response |
|---|---|
| The wall clock steps forward by over 5 ms, or a message carries a later position | Leases, freshness proofs and the proofs of a router's cache age by that much |
| The wall clock steps either way, or positions jump, by 1 s in all; also across a restart | Alarm |
| A peer's monotonic clock, which is read every 2 s, gains 1 s | Alarm |
| A peer holds a clock reading that this replica does not remember giving | Unverified |

A node collects this evidence once, and each of its replicas ends an alarm by itself. On an alarm the replica pauses for up to 500 ms. If the clocks of two peers have kept pace with its own, it continues, so setting
the time on all hosts causes no election, even while a site is down. Otherwise it steps down and is unverified, until two peers
confirm that or it catches up. A replica whose process was down during the step has nothing to compare, and must catch up.
After a forward step of 5 s or more, replica reads get 9001 until the next freshness proof, for about 0.5 s.

These stay undetectable:

- A revert or suspension of less than 1 s leaves the replica verified, unless it causes a [fork](#forks).
- Three machines, or two in a site with fewer than three hosts besides the router's, that are suspended together, while their wall clocks do not show it and they reach no other. A router on one of them can then answer from its cache for 800 ms,
  from a replaced primary for 800 ms, and from a replica for 5 s. For one machine, see [Suspended machines](consistency.md#suspended-machines).
- A revert that moves no clock, if the peers that the replica reaches read its clock no later than 1 s after the snapshot, or
  have restarted since.
- A revert of three replicas of a shard together.
- A copy of a running machine, with its memory, while no peer reaches both.

## Forks

A primary that is reverted with its memory reuses indexes of its term, so the log **forks** into two branches. Each entry therefore has a checksum of the whole log through it, and
acknowledgements, lease renewals, commit indexes, proofs and votes hold only for the entry that they name. One reverted machine loses no acknowledged write that three other replicas still hold.

| Finding | Result |
|---|---|
| A follower has an entry of the present term that the primary lacks | The primary steps down, and the follower keeps running. If the primary had created that entry, all replicas of its node become unverified |
| Two replicas are primary of one term | Both step down |
| A candidate's log ends in a voter's last term, and lacks its last entry | The vote counts as that of an empty disk |
| A replica has a branch that fewer than three replicas can have held | It discards the branch and catches up |
| Both branches may have been committed | The shard [stops and keeps both](../../docs/site-loss-runbook.md#a-shards-log-has-forked) |
| Unreachable replicas leave that undecided for 60 s | The replica with the other branch [stops and keeps its data](../../docs/site-loss-runbook.md#a-replica-contradicts-its-primary) |

Until they have caught up, reads on the reverted primary, and on followers that missed a write that it forgot, can miss that write. Such a primary counts as an empty disk once it has found the fork. A write that at most two other replicas still hold can be lost.

## Elections and leases

| Setting | Value |
|---|---|
| Lease | The primary relies on 720 ms after a quorum has heard from it. A follower votes for no one for 800 ms after that, unless it suspects the primary, and never in the first 800 ms after a restart |
| Suspicion | The connection to the primary has closed, or its whole site is **silent**: it has sent a write in the last 2 s, and none of its nodes answers a ping within a round trip plus 70 ms. That margin rises to twice the recent peak of the node's own delays, which halves every 7 s. Replicas that suspect the primary campaign at once, 50 ms apart; a majority must agree |
| Deferral | A winner closes positions at once, but appends only empty entries, has no lease and holds its requests until 900 ms after its voters last heard from the old primary. An old primary that still runs **releases** its lease, which ends the deferral of the next term |
| Election timeout | Without suspicion, 850 to 890 ms, plus 100 ms per rank in the topology's order; retried every 200 to 400 ms |
| Votes | Expire 10 s after their campaign began |
| Step-down | After 1.2 s without a quorum, or 1.5 s in one fsync if the others can commit without it |
| Failback | To a more preferred replica that has been caught up, and has reached at least as many voters, for 20 to 30 s; this also undoes a manual transfer. After 2 to 3 s if a site's only replica has won an election |
| Stall | Time in which a replica's own process did not run, up to 2 s, does not count toward its election or step-down timeout |
| Drain | A draining replica, or one that stays behind in applying for about 2 s, hands the role away, is not handed it, and campaigns last |

A transfer loses no appended entry and waits for no lease. It first waits up to 2 s for open transactions to end; newer
ones wait for the new primary.

Simulated time from the loss of the primary's site, under writes, until a successor accepts them. `FailoverTest` runs 85 seeds of each row:

| Round trip | Median | Maximum |
|---|---|---|
| 40 ms | 0.93 s | 0.95 s |
| 80 ms | 0.97 s | 0.99 s |
| 80 ms, plus up to 80 ms per message | 1.12 s | 1.20 s |

## Cut links and slow hosts

Nodes that share a shard exchange a health report every 200 ms. Reports only steer; no promise depends on them.

| Condition | Response |
|---|---|
| A primary reaches no voter of one site, and a follower reaches more voters | It hands over after about 3 s. If `a` and `b` are cut from each other, in either direction, all primaries move to `c` |
| A link fails for a second or more, twice within 30 s | It counts as failed until it has worked for 15 s |
| A node's delay exceeds twice the recent peak of the upper quartile of its peers' delays plus 30 ms, for 1.6 s | The node is **slow**: it hands over all primaries, is handed none, and campaigns last. It still leads a shard if it reaches more voters than every fast replica |
| A slow node is as fast as its peers for 10 s | Failback resumes. Each relapse within 10 minutes makes this wait four times longer, up to 10 minutes |

A node's delay is the duration of its log syncs, plus the lateness of its event loop, plus the median rise of its round trips. A cluster
that is slow everywhere has no slow node, and no node is slow in its first 10 s. These transfers wait only 0.5 s for open transactions.
With one replica per node and little traffic, the verdict on packet loss can be late, or fall on one of several equally lossy nodes.
`replication.slowness` in a replica's status gives the three delays, and `replication_slow_host_detections_total` counts the verdicts.
`-Dcellgate.slowHostMarginMillis=1000` on a node replaces the 30 ms, for nodes that compete for the cores of one machine.

A follower that is too stale to serve reads has the role `recovering`.

## Membership

A shard's **configuration** lists its five voters in order of preference. It is a log entry and part of every snapshot. It applies as soon as
it is appended, and the next one waits for its commit. A **move** replaces one voter:

| Step | Appended by | A quorum needs |
|---|---|---|
| The new replica joins as a **learner** | The primary, on a request that names the present version | The old voters |
| The joint configuration | The primary, once the learner is verified, answering and caught up, and has the outgoing replica's named and export cuts | The old voters and the new voters, each by the [rule above](#quorums-old-disks-and-empty-disks) |
| The final configuration | The primary | The new voters |

- The primary refuses a move that would put three voters in a site, or two replicas on a node. A shard has one learner at a time, and drops one that has not answered for 30 s.
- A primary that is being replaced hands over first. The new replica takes the old one's rank, so failback may follow.
- A replica votes and follows whatever its own configuration says. A learner, or a replica whose removal may be uncommitted, campaigns last, without counting itself, and hands over if it wins.
- A removed replica gets entries for another 10 s. Its data is deleted only after its removal has committed, and its id is never used again.
- An added replica's id names its node, as in `shard-3-7@node-a-2`.

The limit of two old or empty disks applies to every configuration, past ones included. A learner counts toward the one that it will join, and a
removed replica until its data is deleted.

## Positions and freshness

Every message carries its sender's position clock. A new primary writes one lease above its last entry, or after a
transfer or a release above the old primary's clock. No election moves a clock.

An idle primary sends a **closed position** every 100 ms, or every 5 ms while a read waits for one: a promise that no write after
its last entry will be at or below its present clock. It needs no disk write, and reaches at most one lease above that
entry, so the primary also appends an empty entry every 500 ms. Idle primaries round both timers down to common ticks, so they share
wake-ups, packets and syncs.

A node with several replicas sends each peer node one **batch of closed positions**, for all of that node's shards that it leads (`peer/ClosedPositionExchange`).
It does so every 100 ms, and its idle primaries then send their own heartbeats only every 250 ms. For 1 s after a write or a waiting read, a batch also follows other messages:
at most every 5 ms, or every 0.1 ms per shard in the batch if that is longer.

Each acknowledgement carries the follower's own time. The primary names the first entry that it created after
receiving it, and when that entry commits, the follower has a freshness proof for that time.

The primary also tells each follower which entries lack only that follower's fsync. A follower in another site thus
learns of a commit half a round trip after the append, before the primary does.

## Batches

| Replica | Gets a batch of entries |
|---|---|
| The follower that commits wait for | At most every 4 ms |
| The primary's own disk, and a nearer follower | At most every 4 ms if the primary shares its log with other replicas. Otherwise every 4 to 32 ms: three quarters of the time by which they are ahead of a commit |
| The others | As soon as those two have synced it, so that the same message lets them commit it; at the latest after half an interval, or 12 to 24 ms with a shared log |

The first entry after a quiet period leaves at once. A node that polls its replicas over 5,000 times a second does so in rounds, 2 ms apart (`PollScheduler`).
A round sends one packet to each peer.

## The log and catch-up

A node has one log for all of its replicas, in `state/log`. A group commit is one checksummed frame and one fsync, with a
record for each replica that has changes. Under load a node syncs once every 2 ms, or every 4 ms while six or more replicas share each sync; under light load nothing waits. Segments
grow by 256 KiB of zeros, so that most syncs write no metadata.

With its entries, a replica stores its commit index and the first entry of each of its last 32 terms. A primary sends that list to each follower, which compares it
with its own commits before it accepts entries or a snapshot.

A start reads and checks all segments. A log of another cluster or a later format
is refused and left unchanged. A replica that the log does not know starts as an empty disk. The log has format 4, and one of format 2 or 3 continues in a new segment. A log of format 1 is converted
at the first start, which needs as much free space as that log takes. An interrupted conversion starts again.

Once the log exceeds its budget, its oldest segment is deleted. Entries in it that an engine has not flushed are first copied to the
end of the log, so one lagging shard pins nothing. Copying waits until flushed entries outweigh unflushed ones.

| `ReplicationOptions` | Default | Meaning |
|---|---|---|
| `idleIntervalNanos` | 100 ms | Between closed positions |
| `failbackDelayNanos` | 20 s | Plus a random part of up to half |
| `segmentBytes` | 4 MiB; 8 MiB above 16 replicas | Size of a segment |
| `retainedBytes` | 128 MiB, plus 4 MiB per further replica, up to 512 MiB | Log that stays in the segments although the engines have flushed it. Each record counts 256 bytes extra, which keeps the log's index in memory near a tenth of this |
| `cachedBytes` | 4 MiB, plus 256 KiB per further replica, up to 16 MiB | A node's newest entries in memory; up to 8 times this until they are applied and sent. Older ones are read from disk on background threads |
| `messageBytes` | 256 KiB | Entries per message to a follower |

Snapshots, and entries that are over 1 s old, [yield to foreground requests](resilience.md#background-work), and are paced per pair of nodes. The rate starts at 256 KiB/s and grows by half with each
health report, until the link's round trip has risen by 50 ms. In simulation, catch-up over 20 Mbit/s takes 1.4 to 1.6 times the link's minimum,
and delays no message by more than 0.3 s.

### The archive

Every node reports its durable commit indexes to its peers five times a second. Before a node deletes a segment, it writes the entries that any member of their shard lacks to an
archive file, grouped by shard and followed by an index. Followers do so too, so any later primary can serve the catch-up. While all replicas keep up, there is no archive.

| Question | Answer |
|---|---|
| Who is waited for | A replica that is behind or being copied, and a node that has been down for less than 24 hours. A restarted node keeps everything until it hears from each peer |
| Size | [A share of the disk](deployment.md#log-for-nodes-that-are-down). Beyond it the oldest files are deleted, and a replica that needed them gets a copy |
| Memory and descriptors | One size per file and one range per shard. No file stays open |
| Start | Reads each file's size and two indexes. A shard's range counts only if the segments have its last entry, with the same checksum |
| Damage | Blocks have checksums. An unreadable one ends that shard's archive on this node, and an unreadable index can end all of it. Neither causes a rebuild of this node |

## Copying a replica

A replica that is new, empty or behind the retained log copies the RocksDB files of a checkpoint of another replica. Rebuilds, moves and repair all work this way.
It installs them only if the present primary has their last entry, with the same checksum, in its log. It then catches up from the log.

| Question | Answer |
|---|---|
| Source | The replica whose files it already has in part, then one in its own site, then a follower elsewhere, then the primary |
| Order | A node copies four shards at a time, those with the fewest running voters first, then those that were interrupted. A shard that cannot commit interrupts the others. A copy keeps its turn for 35 s while its sources fail |
| Rate | What the disks and the link allow, after a ramp of several seconds. While requests are delayed on the source or any of its peers, the limit falls to 100 MB/s per source node, unless the shard cannot commit. A node has up to 32 MiB in flight. Across 40 ms, each 100 MB/s from one node needs 4 MB of usable TCP window, so raise the maximums of `net.ipv4.tcp_rmem` and `tcp_wmem` to 32 MiB |
| The primary changes | The copy continues |
| Either side restarts | Only missing bytes are copied, and the tables that the source has written since. The receiver syncs every 8 MiB. It waits up to 30 s for its source, and then starts again from another, whose files differ |
| Damage | The receiver checks each chunk, and then every block of each table. It changes to another source, and a source that finds its own file corrupted is rebuilt |
| Disk space | The old state stays until the new one is complete, in `received-state`. A copy starts only if it leaves 5% of the disk free, or 2 GiB if that is less. If the free space falls below that, the copy is deleted and waits. A source ends a copy once the files that it keeps only for it exceed its free space |
| Progress | `cluster status` shows the bytes, source, rate and time left of each copy. A queued one shows the time for all of its node's copies. [Metrics](../../docs/monitoring.md) have the same |

With a whole cluster on three cores of a busy machine, a node copied 2 GB at 207 to 234 MB/s without requests, and at 100 to 127 MB/s beside 1,000 reads/s, whose p99 tripled.
The latter is `benchmarks/rebuild_rate.py --shards 8 --gigabytes 2 --read-rate 1000`. Larger copies and dedicated hosts are unmeasured.

A replica counts toward no quorum until its copy is installed. If a site is lost meanwhile and only two other replicas run, that shard commits nothing until then.
If the copying replica started with an empty disk, it cannot vote either: the shard has no primary, and its copy stops, until the site returns or you [force a recovery](site-loss-runbook.md#a-shard-has-no-quorum).

## Tests

```
bin/mvn -pl simulation -am test -Dtest='RandomFaultsTest,RandomLogTest' -Dseeds=10000
```

`RandomFaultsTest` runs each seed three times: with five fixed replicas, with replicas that move among nine nodes, and with primaries that are reverted with their memory. `-DfirstSeed=S -Dseeds=1 -Dtrace=true` replays one seed and prints every message.
