# Reads, writes, storage and threads

## Positions and cuts

Every log entry has a **position** from a hybrid logical clock. The clock advances with the process's monotonic clock
and jumps forward to any higher value heard from a cluster member. The wall clock seeds it once, when the cluster is
created. A primary with no writes promises, in each heartbeat, that its next entry will be above its present clock.
Under load a node sends these promises for all shards that it leads in one [batch](replication.md#positions-and-freshness), as often as every 5 ms,
so a shard with few writes does not hold a cut back.

## Reads

Nodes report their progress in turn to the first two routers of their site, the **trackers**, which republish it to all routers
in batches. A router that gets no report from a site's trackers for 1 s subscribes to that site's nodes itself. From these reports each router computes the site cut and ranks each shard's replicas:

1. a follower in its own site;
2. the primary in its own site, for at most 50 reads/s per shard and router thread;
3. a follower in another site;
4. the primary in another site, within the same budget.

A replica that stays more than 150 ms behind the best one, or that is unresponsive for 400 ms, is left out, and a node that answers slowly [gets fewer reads](resilience.md#faults). A shard with no
primary, or with an undecided transaction, holds the site cut back for up to 3.5 s, so reads continue through a
failover. After that only the reads that touch it wait or are refused.

A node with several replicas also sends their lowest closed position every 5 ms while it applies writes. Trackers pass that on at once, because routers [hold replies](consistency.md#reads-of-recent-writes) for it.

A read that is unanswered after a few milliseconds is also sent to a second replica. These hedges, and retries after an
overload refusal, are limited to 5% of requests. [Resilience](resilience.md) describes admission control and
the behaviour under each fault.

Reports only steer. The node checks every read itself ([consistency](../../docs/consistency.md)). A read that must wait is an entry
in a bounded set on the node, holds no thread, and is refused after 4 s.
A point read does not wait for uncommitted entries of its cut that write other keys.

### Choosing a cut

A read starts from the site cut and its token. The router remembers the commit position of its own writes by key hash and by shard, in a table of 1 MiB.
It raises an autocommit point read to the last write of its key, another query to the last write on its shards, and a transaction to the last write of all.

A **strong cut** is the highest of the primaries' last appended positions, which they give at once under their leases. Waiting reads share one round.
An autocommit read asks only its own shards. Unless all shards answered, each answer is that shard's *uncertainty limit*: the replica applies
through it, and moves the cut if a key that it reads has a record at or below the limit that commits above the cut. A starting router takes a strong cut as its last write.

### The router's cache

A result at one cut holds at another if none of its keys changed in between. A router keeps the results of point reads in a [table without locks](../short-path.md#design),
and polls for the changed and in-doubt keys of the shards that it has read in the last 250 ms: one request per node every 5 to 100 ms,
and at most one per 8 reads. A hit passes the same checks as a read on a
replica, on the router's own monotonic clock. A list of up to 32 primary keys is read as that many point reads, and so is one of up to 512 narrow rows with at most two keys per shard.
Scans, long snapshots, strong reads and reads with a tightened `max_staleness` bypass it. A forced recovery of a shard invalidates its results.

## Writes

A single-shard write is one log entry, or several above 256 KiB, and an autocommit one is one request. Its row locks pass to the next writer when
the entry is appended, so a hot row is not limited to one write per round trip. The oldest waiting transaction gets a lock first.

A commit takes one round trip from its primary's site, and two from another.

Each lock wait sends a deadlock probe along the waiting transactions, through their routers where it leaves the shard. A router whose statement has waited for 400 ms also collects the lock waits of all primaries, and finds the cycles that probes miss.

A cross-shard write logs a PREPARE, with its writes and locks, on each shard where it has any, and is committed if and only if all of them are. The router answers
after that one replication round, and then sends RESOLVE. A participant that has no RESOLVE after 700 ms asks the others, or after a third of that if its primary has changed.
In a wider transaction only the first two participants do so and the rest ask those two, 4 ms later per extra participant.
A node sends at most 1,000 such requests at a time, so a backlog of wide transactions cannot stall it.
A read that meets a PREPARE does not wait for RESOLVE if its router finds the other PREPAREs on nearby replicas.
It skips the PREPARE if another participant has closed the cut without one, unless the commit may have been acknowledged in time for that read.

An autocommit INSERT over several shards executes and prepares with one request. If any shard would have to wait, the
router aborts that attempt and runs the two steps separately.

## Storage

RocksDB holds one version of each row, as of a log entry about 7 s ago. The changes of later entries stay in memory, and
a read at a cut merges the two. While memory allows, a primary extends this history to 60 s for the snapshots of its open transactions.
The disk therefore holds no old versions. The log is truncated once RocksDB has flushed.

Deleted rows count against a scan's page, so a long run of them costs more pages and never stalls a node. Later scans jump over such a run,
and RocksDB compacts files that are dense with deletions.

Each replica has its own RocksDB. The caches and these budgets belong to the node. One replica can use a whole budget, and each of the
others still gets half of an equal share.

B is 1/16 of the heap: 256 MiB by default, and 128 MiB on a node with one replica. At its start a node logs the tree of its budgets, and checks that they leave an eighth of the heap free.

| Budget of a node | Limit | Beyond it |
|---|---|---|
| Recent versions | B | Bulk writes wait, oldest first, and a replica that catches up keeps no history. Above twice that, all writes wait; above three times, history of any age is evicted |
| Commits that a primary has appended and not applied | 24 MiB for each shard | Transactions over 32 KiB wait, oldest first. Those of up to 256 KiB pass both queues, at B/64 per second |
| PREPAREs of the node's primaries | B/4; proportionally more with fewer than five replicas | Error 1197 if one transaction exceeds it, else 9002. Those in doubt for over 5 s have as much again |
| PREPAREs of all replicas; fragments of large commits | 1.25 B; B/2 | Their values are read from disk when they are needed |
| Outcomes of single-shard commits | B/2 | The oldest expire before their 20 s |
| Outcomes of cross-shard commits, at 192 bytes each for about 25 s | B; 1.5 B with those that wait for a lost shard | Writes wait, and then get error 9002 |
| Reads that wait, at 4 KiB each | B/2 | Error 9002 |
| Requests that wait, for example for a lock, and results that wait for a commit | B | Large ones get error 9002 |
| Arriving requests over 64 KiB | B/2, or one request; per router half of that, or one request; B/4 more for those up to B/64 or from the same site | Their connections wait in FIFO order, small requests included. Other routers pass a router that is at its limit |
| Replies queued for routers | B/2, or one reply | A result over 64 KiB gets error 9002 |
| Edges that deadlock probes follow | 25,000 per second | Probes are dropped, and a router's wait-for graph finds the deadlock |
| Transactions that deadlock probes visited in the last 2 s | B/4 | The same |
| Open transactions, with their locks and read sets | B; a quarter more for up to 150 ms | From B/4, large ones wait for older ones. At the limit, one that exceeds it alone gets error 1197, and those that wait get 9002. If that is not enough, the read sets on the fullest shard are replaced by one range over all keys, and then the largest transactions are rolled back with error 9002 |
| Flushes; scans of retained snapshots; replicas that [copy their shard](replication.md#copying-a-replica) | 2; 8; 4 at once | They wait in turn |
| Copies sent | 24 at once, of 2 MiB each | The receiver asks another replica |

A long snapshot does not extend this history. It **retains** one cut on replicas in different sites: a RocksDB
snapshot plus the changes that were in memory, under a lease. A cut that lasts becomes a checkpoint on disk, which an [export](../../docs/export.md) reads on background
threads. A scan that is still running after 1 s retains only its position, which becomes a RocksDB snapshot when the history ends. An event loop of a router retains at most 128 shards a second after a burst of 1,024, and the statements that wait extend the history. A cut that is 6 s old is retained whatever the rate.

### Reads that miss memory

The event loop reads only the recent versions, the row cache and RocksDB's block cache. A statement that needs more suspends, and keeps its locks. Another
thread loads the missing key. For a scan or many keys it first runs the statement on RocksDB's state, which finds nearly all of them in one round. The statement then runs
again, with all its checks. It keeps the loaded rows until it ends, and corrects them by the writes that RocksDB has received since.

| Queue of a node | Threads | A read is refused with error 9002 after queueing for |
|---|---|---|
| Single keys | 2 to 32 | 40 ms, and at once while others time out |
| Scans and many keys | 2 to 8 | 2 s; 30 s on a retained snapshot |
| Read-write transactions: single keys; scans and many keys | 2 to 16; 2 to 4 | 2 s |

Each holds 8,192 reads. A read that takes over 20 ms halves its queue's threads, so that the log's syncs do not wait behind many reads. Old log entries
are read on four other threads. A loaded row enters a full [row cache](../row-cache.md) only when it is read again, so rows that are read once evict no others.

A few reads of one record can still wait for the disk on the loop: a replica's metadata when it starts or installs a copy; the position of
a log entry that has left the cache; and, if no cache holds it, the table version of a committing transaction that is older than the history or used that table only on another shard.

## Threads and connections

A node runs one event loop for all its replicas. Log syncs, flushes and compactions run on background threads, which the replicas share. All its replicas together get slices of 1 ms for reads, in which different programs take turns, 0.5 ms for
requests to primaries, and 0.5 ms for applying, eviction and maintenance. An INSERT, UPDATE or DELETE runs 128 rows at a time, except after a conflict at `READ COMMITTED`,
and is applied 256 rows at a time. A commit above 128 KiB is encoded and decoded on another thread. A router runs several event loops; a request stays on the loop of its client
connection, and each loop has its own node connections.

Two processes share one connection per service and dialing event loop. Each pair of endpoints, such as a router and a replica, has a **channel** on it
(`transport/multiplex`). Closing a channel ends only that shard's calls and transactions.

A connection closes after 2 s of silence, or after 12 s at an end where no request and no transaction waits for it.
It also closes, with a log line, if the peer runs an [incompatible release](../../docs/deployment.md#upgrade) or sends a message that cannot be decoded.

Protocol logic reaches time, the network and disks only through interfaces, so the [simulator](simulation.md) runs the
production classes.

### Pacing

A busy event loop polls its sockets once per `pacing_interval_us` (1 ms) instead of waking for each packet, which saves CPU and delays all its connections.
A router's loop does so when it gets at least 3 commands per interval, and its clients keep their throughput: they are idle for 4 intervals between commands on
average, their commands take 16 intervals anyway, or a trial shows it. A node does so when such loops send it more than one batch per interval. Light and closed-loop loads are not paced.
