# Freshness, locks and the checks of each promise

## 2. A cross-shard transaction is all-or-nothing for every reader

Each shard logs a PREPARE. The transaction is committed if and only if every PREPARE is, and its commit position is the
highest of theirs. A cut contains all of its writes or none. A read at or above a PREPARE whose outcome the replica does not
know yet waits if it touches those rows. Its router meanwhile looks for the other PREPAREs on nearby replicas: finding all of them
proves the commit, and a missing one proves nothing.

Nothing aborts a transaction on a timeout. A router or participant that lacks an answer asks the missing shard, which
either reports its PREPARE or first logs a *fence* that makes one impossible. A shard keeps a cross-shard outcome for at least 20 s, and a commit
until each of its participants has confirmed its RESOLVE, whatever other shards do. It refuses an older PREPARE by a logged *watermark*.

## 3. A replica transaction sees one cut, and a token never reads older data

The first statement chooses a cut at or above the connection's token, and every later request names that cut. A replica
that has not reached it waits. After each read or commit the token rises to its position, so a connection reads its own
writes and never goes back in time. That includes the row behind a duplicate key error. Passing the token extends this to other connections and routers.

## 4. A replica read is at most 5 s stale, or is refused

Each replica holds *freshness proofs*. It stamps an acknowledgement with its own monotonic time, and the primary names the
first entry that it created after receiving the stamp. Once that entry commits, the replica holds every write that was
acknowledged before the stamp.

For every statement, the replica checks that it has a proof younger than the bound, and that the cut covers the writes
below that proof. A paused or cut-off router, an outdated route or a deposed primary can therefore cause error 9001,
never a stale answer. A router's cache holds such a proof too, for at most 0.8 s of the router's own clock.

- A `READ ONLY` transaction keeps one cut, so a statement is refused once that cut would miss a write older than the
  bound, or has left the replicas' history. Replicas retain about 7 s, but that is no upper bound: they evict history in steps, so a cut
  that misses no such write can be served for longer, as after a restart of all nodes. A replica that starts
  [unverified](replication.md#quorums-old-disks-and-empty-disks) may have been restored, so it refuses an unretained cut that precedes its process's start.
  Use a long snapshot for a transaction that can last for seconds.
- A statement is checked when it starts, however long its result takes to stream. So a scan of several pages waits
  for any transaction on its shard that has been in doubt for longer than the bound, whichever rows that holds.
- `START TRANSACTION WITH CONSISTENT SNAPSHOT` and exports have no staleness at their start, and are not checked again.

## 5. Writes are never split between two primaries

An entry commits only with a majority in its primary's term. A primary answers current reads only under a lease, which
it checks after the read, and which expires before a successor writes. A new primary writes above every
snapshot that the old one can have served. Locks end with their primary's term, and a transaction that lost one cannot
commit. The locks of a PREPARE are replicated, and the next primary restores them before it serves.

## Isolation of read-write transactions

Locking statements act on current rows, and wait for uncommitted changes and inserts in their range. A gap lock covers exactly the scanned
keys, not the distance to the next row. Locks last until the transaction ends. `NOWAIT` and `SKIP LOCKED` wait only for the outcome of a
commit that may have been acknowledged already. A statement whose condition is false whatever the rows are, such as `1 = 0`, takes neither a lock nor the snapshot.

| Situation | Result |
|---|---|
| A lock conflicts | The statement queues, oldest transaction first, until `innodb_lock_wait_timeout` (1205). `NOWAIT` gives 3572. Both undo only the statement |
| An older transaction's insert waits for a gap | Unlike in InnoDB, a new lock on that gap queues behind the insert, so that it cannot starve |
| At `READ COMMITTED` a scan has waited for 8 inserts | It blocks further inserts into its range until it ends. An `UPDATE` that scans a table does not wait for those of open transactions, unless it has several pages and they match |
| At `READ COMMITTED` a locking read has waited more than 8 times | It blocks writers of the rows that it has passed, matching or not, until it ends |
| `REPEATABLE READ` locks a row or gap that changed after its snapshot | The snapshot moves forward if nothing that the transaction read without a lock has changed. Otherwise 1213, where InnoDB would allow a lost update. After 16,384 reads of a shard, or when its memory is short, all of that shard counts as read |
| The statement that takes that snapshot also locks, as with `FOR UPDATE OF` or a subquery in a locking read | Its unlocked tables have what the previous holders of its locks committed |
| A shard's primary did not answer when the snapshot was taken | The router asks it again. A later plain read of a row that was written there before its answer gets 1213. `cellgate_router_snapshot_rounds_incomplete_total` counts such snapshots |
| A deadlock, on one shard or several | The youngest transaction gets 1213. That usually takes a round trip, and about a second among many waiters or holders. Shards lock in parallel, so two statements over the same shards can deadlock where InnoDB's key order would not |
| A connection starts a transaction within 2 s of error 1213 | It keeps the age of the failed one. After two conflicts in a row it first reserves the row that had changed, which counts as locked for up to 400 ms. Each further conflict doubles that, up to 6.4 s or the transaction's end. Its first statement waits up to 2.5 times as long for it, so every site wins a hot row in turn |
| A primary fails or moves while the transaction has locks there | 1213, at `COMMIT` at the latest, also without writes |
| The same, where it has only read | It continues on the next primary. Its snapshot can then move forward only if nothing on that shard has changed |
| A transaction that has only read | No 1213, also when a primary fails or moves, or the router pauses, unless a shard did not answer when it took its snapshot, a primary that it needs has since been rebooted, rebuilt or restored, its shard has had a forced recovery, or the snapshot has left the history: 60 s, or 7 s if memory is short or the pause exceeds 4 s ([R224](../bugs/R224-router-pause-expires-snapshot.md)) |

A locking statement reads one cut, except with `SKIP LOCKED`, which as in InnoDB gives no consistent view. For that, a statement at `READ COMMITTED` that scans more than
one page (4,096 keys) of a shard locks the scanned ranges until it ends. Such an `UPDATE` passes another transaction's uncommitted change if neither the old nor the new value matches, and a second write of that row then waits for it. It waits for all other locks, matching or not, and for a row in the range of another such statement. A response that ends a transaction waits, for at most 500 ms, until its locks are released.

For a `LIMIT`, `sql_select_limit`, or a lone `MIN` or `MAX` over several shards, each shard locks up to the whole limit, and releases what lies beyond the last returned row before the
statement ends. Until then it can wait for those rows, or fail on them with `NOWAIT`, and a concurrent `SKIP LOCKED` passes over them. If no index
gives the order, or with a join, the extra rows stay locked.

## Reads of recent writes

| Read | Sees the writes acknowledged before it began | Cost |
|---|---|---|
| Default | Through its router, on any connection, also before a restart of the router, and also if they found their values already stored | A read that can touch such a write waits for the local replicas to reach it |

**Writes wait for a failover, so that reads do not.** A router under load **holds** a commit's reply until its site has closed that position on every shard, for at most 500 ms. It does so for any other reply that
leaves a higher token outside a transaction, unless the connection's `read_mode` is `strong` or `primary`. Statements in an open transaction are not held. [Pool size](../../docs/clients.md#pool-size) says when it holds replies. A shard that is over 500 ms behind is not waited for.

Under any load, commits also wait while a shard has lost its primary: from 200 ms after its last progress until it advances again, or for 1.5 s.
A write that was acknowledged without either wait can lie above a stalled shard's closed position. A read that needs both that write and that shard waits for the new primary or gets 9001, and so can later reads on its connection.

A router that has just started serves every read as a strong read, until every primary has answered it or 5.2 s have passed.

A strong read is never weakened. It waits up to 4 s for a primary of each shard that it reads, and then gets error 9003. A strong transaction that
began while a shard had no primary gets 9001 if it reads a row of that shard that has changed since.

## Suspended machines

One suspended machine gives no stale row, whatever its clocks show when it resumes. Every message carries its sender's position, by which the receiver ages its leases and proofs.
So a read from a node on another host is safe. A cache hit, and a request to a node on the router's own host, first wait for a reply from a second host. Without one, they get error 9001 or 9003.
A router that has just started, or has heard from no other host for 800 ms, needs replies from two hosts.

If at least three other hosts of the router's site have replicas, two suspended machines give no stale row either. Every request then waits for replies from two other hosts, and a router that has just started for three.

That reply takes one round trip within the site. **If no other host of the site runs a node, it takes a round trip to another site**, and a site that is cut off refuses those reads at once.
So give each site three hosts with nodes. Processes share a host if their `host` in the topology file is the same; on loopback, each counts as a host of its own.

Accounts and named locks expire by the same rule. A plain `SELECT` needs no extra message for that. Other statements and logins of accounts other than root, and of a connection that holds a named lock, first wait for that reply.

For 7 s after a node's position has jumped, as at its first start, a request may not show a suspension. Its primary reads, locking reads, strong reads and reads with a tightened `max_staleness` then take one more round trip between sites.

## How each promise is checked

[`verify`](verify.md) checks histories from real processes, the integration tests run fixed faults on real processes, and the
[simulator](simulation.md) checks its invariants in every seed.

| Promise | `verify` reports | Integration tests | Simulator invariants |
|---|---|---|---|
| 1. Saved writes survive | `LOST_WRITE`, `ISOLATED_WRITE` | `SiteLossIT`, `CrashRecoveryIT`, `CorruptedFileIT` | `AcknowledgedWritesSurvive`, `AcknowledgedOnTwoSites` |
| 2. All or nothing | `PARTIAL_COMMIT`, `FRACTURED_READ` | `SiteLossIT`, `CrashRecoveryIT` | `AtomicVisibility` |
| 3. One cut, and tokens | `NON_REPEATABLE_READ`, `DEPENDENCY_CYCLE`, `OLDER_THAN_TOKEN` | `ReplicaReadIT`, `CrashRecoveryIT` | `ConsistentCut`, `TokenOrder` |
| 4. At most 5 s stale | `STALE_REPLICA_READ` | `ReplicaReadIT`, `PartitionIT` | `BoundedStaleness` |
| 5. One primary, and writes within 30 s | `DIVERGENT_READ`, `ISOLATED_WRITE`, `LONG_OUTAGE` | `PartitionIT`, `SiteLossIT` | `SinglePrimary` |
| A read sees its router's writes | `MISSED_ROUTER_WRITE` | `ReadYourWritesIT` | `RouterWriteRecency` |
| Strong reads are current | `STALE_STRONG_READ` | `ReadYourWritesIT` | `StrongReadRecency` |
| Primary reads are current | `STALE_PRIMARY_READ` | `VerifyIT` | `PrimaryReadRecency` |
| Isolation levels | `DEPENDENCY_CYCLE`, `DIRTY_READ`, `MISSED_OWN_WRITE`, `INVALID_CONTENT`, `READER_CONFLICT` | `IsolationIT`, `VerifyIT` | `ReadCommitted`, `SnapshotIsolation`, `Serializability`, `ReadsSeeOnlyCommittedWrites` |
| The catalog is part of the cut | `STALE_CATALOG`, `INDEX_MISMATCH`, `DDL_SIDE_EFFECT` | `SchemaVerificationIT`, `LostSchemaChangeIT` | |
| Locks | `LOST_LOCK`, `BROKEN_GUARD`, `JOB_NOT_DONE_ONCE` | `LockingIT`, `VerifyIT` | `LocksLastUntilCommit`, `LockingScenarioTest` |
| A definite error has no effect | `ABORTED_WRITE`, `UNDOCUMENTED_ERROR` | `VerifyIT` | `DefiniteErrorsHaveNoEffect` |
| An export is one cut, and outlives lost holders | `FRACTURED_READ`, `CLUSTER_FAILURE` | `ExportFaultIT` | `ExportCut` |
| All readers of a named cut agree, and its changes are exact | `CLUSTER_FAILURE` | `NamedCutIT` | |
| The cluster serves and recovers | `LOW_AVAILABILITY`, `CLUSTER_FAILURE` | `SiteLossIT`, `CorruptedFileIT` | Progress on every shard after the faults |
