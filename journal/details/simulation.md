# The simulator

```sh
bin/simulate --count 1000                 # seeds 1 to 1,000, on up to 12 threads
bin/simulate --seed 5000 --count 100 --counters   # also print how often each fault and outcome occurred
bin/simulate --shards 256 --nodes-per-site 0 --count 4   # 1,280 nodes; allow 1 GiB of heap per thread
bin/simulate --shards 256 --nodes-per-site 2 --count 4   # the same replicas on six nodes
bin/simulate --seed 84 --trace            # every message, fault and session of one seed
bin/run-mutants                          # show that the checks catch deliberate bugs
```

A failure prints its seed, the violated invariant and the command that replays it, and the exit status is 1. A seed
replays only on the same source code. The test suite runs seeds 1 to 200, one seed with 256 shards in each layout, a replay check and
the scenarios.

`bin/simulate --count 100000` covers 22 simulated days in about 8 core-hours.

## One run

1. The seed draws a layout: in half of the runs 1 to 4 shards with one replica per node, and otherwise 2 to 7 shards on two or three
   nodes per site, whose replicas share a log, queues, budgets and connections. It also draws 3 to 9 routers, which in half of the runs share the hosts of nodes, latencies, clock drift of up to 1% either way, and every size limit.
   Most limits are tiny, so that log truncation, snapshots, history eviction and the outcome watermark occur within seconds.
   In seeds that are 2 modulo 3, nodes poll in [rounds](replication.md#batches) at any load.
2. Clients start 10 to 80 sessions a second for 4 to 18 s (70 s in one run of 100), while faults from a random subset of the kinds overlap.
3. The faults end. The cluster must recover, and the recorded history is checked against the final state.

In one run of ten the only fault is the permanent loss of a site. The other two sites must then accept a write on every
shard within 30 s, and hold every acknowledged write.

Every row is a list of the writes that it received, so a read names exactly the transactions that it saw. Clients run
transfers across shards, hot-row increments, paged scans in both directions over rows that are deleted and inserted,
savepoints, failing statements, direct commits, lock-only participants, deadlocks, guarded writes, cached point reads, tight staleness
bounds, strong reads, late lookups, primary reads and long snapshots. They pass tokens between routers, and disconnect at arbitrary moments.
Each transaction draws an isolation level, and can lock rows and ranges: shared, exclusive, `NOWAIT` or `SKIP LOCKED`.

In a third of the runs all sessions run as SQL on a table with a secondary index, through the parser, planner, executions and the real shard programs:
queries by key, range and index, with `ORDER BY`, `LIMIT` and each lock clause, upserts and `UPDATE`. The same invariants apply.
With over 8 shards on shared nodes no statement uses the index, since such statements reach every shard and can exceed a node's limit of 100,000 events a second.
In a third of the runs an export retains a cut on two replicas of a shard, which must spread it to every site.

## Faults

A fault hits one node, a primary's node, a router, several nodes of a shard, a site or the whole cluster, so the shards of a node fail together.
Lagging apply, write stalls, draining and corrupted engines hit all replicas of those nodes, or only one shard's.

| Area | Faults |
|---|---|
| Process | Crash; power loss; pause; pause in the middle of an event, between a clock read and its use |
| Network | Partition; one-way partition; one failed link between sites; nodes cut off from nodes only; delay, which reorders connections; connection reset; duplicates of consensus and commit messages |
| Disk | Unsynced writes dropped, torn or reordered; slow disk; full disk; failed syncs; write stall; a flipped bit in the log; a bad checksum in one replica's engine |
| Cache | In three runs of five, 5%, 30% or all of the reads of an engine miss memory, at random |
| Lost data | Empty disk; old backup; backup of only the log or only some engines; a machine reverted to a snapshot. At most two replicas of each shard at a time, which includes a whole site |
| Reverted primary | In seeds that are 2 modulo 4, a primary's node continues from a snapshot of its memory that is up to 1.1 s old. The other replicas hold what it forgets. Until it has caught up, no router reaches it, and its lease and closed positions are not checked |
| Clock | Drift; a new monotonic origin at each boot; a position clock that jumps ahead by up to 51 s; a suspended machine, whose wall clock is corrected or not; a step of the wall clock |
| Commit | The sender of each commit message dies, pauses or is cut off just after it; late RESOLVE; transactions in doubt for over 5 s |
| Role | Primary transfer; draining; lagging apply; a router that keeps using a deposed primary |
| Membership | New nodes; replica moves, of which each process learns up to 1.5 s late |

## Invariants

| Promise | Invariant | Holds if |
|---|---|---|
| Saved writes | `AcknowledgedOnTwoSites` | At its acknowledgement, the write's bytes have been synced in two sites |
| | `AcknowledgedWritesSurvive`, `ExactlyOnce` | The final state has each acknowledged write once |
| All-or-nothing | `AtomicVisibility` | No session, and not the final state, has part of a transaction |
| One cut, tokens | `ConsistentCut` | Commits can be given positions so that each replica session saw exactly those up to its own |
| | `TokenOrder` | A session sees every commit that its token covers |
| 5 s bound | `BoundedStaleness` | A statement has every write acknowledged more than its bound before it began |
| Recent writes | `RouterWriteRecency` | A session sees the writes that its router acknowledged before it began |
| | `StrongReadRecency` | A strong read or long snapshot sees every write acknowledged before it began |
| Placement | `Placement` | Every configuration has five voters on different nodes, at most two in a site, before and after its move |
| One primary | `SinglePrimary` | A term has one primary, no lease outlasts its successor's deferral, and all replicas commit the same entries at increasing positions, with writes above every closed position |
| Isolation | `ReadCommitted` | One order of all statements' snapshots and all commits explains every read, row lock and guard |
| | `SnapshotIsolation` | It does so with one snapshot for each replica session and each transaction above READ COMMITTED, and with their locks on absent rows |
| | `Serializability` | It does so when every read of a SERIALIZABLE transaction holds until its commit |
| | `LocksLastUntilCommit` | No write to what a committed transaction locked was acknowledged before it sent its commit |
| | `PrimaryReadRecency` | A transaction sees every write acknowledged before it began; a locking or READ COMMITTED statement, before the statement began |
| | `ReadsSeeOnlyCommittedWrites`, `ReadYourWrites` | Each value read is a prefix of the final one, plus the session's own writes |
| Errors | `DefiniteErrorsHaveNoEffect` | Only error 9004 or a dead router leaves a write possible |
| Recovery | `Liveness` | Each step of recovery takes at most 30 s: every session gets its answer, every shard commits, every router reads, and no replica keeps an in-doubt transaction, lock, waiter or cursor. No process spins |
| | `ReplicaConvergence` | All five replicas of each shard return the same rows |
| Export | `ExportCut` | Every replica that serves an export's cut, retained or received, returns the same rows |
| Code | `CallbackRunsOnce`, `NoUncaughtException` | |

One exception is allowed. If two hosts were both suspended, a read may be staler by the part of that time that is
[undetectable](replication.md#suspended-and-reverted-machines), which the simulator tracks for each process and message.

## Scenarios

`simulation/src/test/java/io/cellgate/simulation/scenario` scripts one fault per test. Most reproduce the conditions of
a published bug in another database, which the test's comment names. Every scenario ends with all the checks above.

Each runs twice: with one replica per node, and with two nodes per site. `@OneReplicaPerNode` marks those whose fault must stop one
shard and no other, and `@SharedNodes` those about what a node's replicas share.

## Expected failures

The test of an open bug has `@ExpectedToFail(withExceptions = KnownBugException.class)`, and passes its last check to `KnownBugException.runCheck` with a pattern of the symptom.
A failed setup or another symptom then fails the test. A fix removes the annotation and the call.

## Mutants

Each patch in `simulation/mutants` puts one bug into the production code. `bin/run-mutants [PATCH...]` applies it
to a temporary copy of the tree, and runs up to `SEED_COUNT` seeds (default 5,000) until one fails, or else the scenarios. A header line
`Test: Class` or `Test: Class#method` names a unit or integration test instead, which must pass without the patch and fail with it. `MutantPatchTest`
fails when a patch no longer applies, or names a test that does not exist.

It prints the first failing seed and its invariant, or the failing test. The exit status is 1 if a patch no longer applies or is not caught.

## Limits

- Connections and their settings, the MySQL protocol, DDL under faults, Netty, RocksDB and an export's workers are not simulated. `cellgate verify` tests real processes.
- Blocking work runs atomically, so data races between threads cannot show. Work costs no time, so overload cannot.
- No client discards a key range, and no operator accepts data loss or replaces a node.

Protocol code stays deterministic if it takes time and randomness only from `EventLoop`, and never iterates over a
collection whose order depends on identity hash codes, which includes `Set.of` and `Map.of`.
