# What is promised, and how `verify` checks it

Rows 1 to 25 were made from the requirements and the pages under docs/, before reading the system's code; the rest follow later fast paths. The last column is
the `Anomaly` that reports a breach. "Not checked" means not by `verify`.

| # | Promise | Stated in | Observable form | Check |
|---|---|---|---|---|
| 1 | No saved write is lost when any one site fails | Requirements | An acknowledged element is in the final list, after kills, wipes, restores and power loss | `LOST_WRITE` |
| 2 | A saved write is on a replica in another site | Requirements | A cut-off site acknowledges nothing; a wiped site loses nothing | `ISOLATED_WRITE`, `LOST_WRITE` |
| 3 | A cross-shard transaction is all-or-nothing | Requirements | Its elements are all in the final lists or none is, also after error 9004 | `PARTIAL_COMMIT` |
| 4 | ... for every reader, on primaries and replicas | Requirements | No operation sees part of one. That includes operations that fail later | `FRACTURED_READ` |
| 5 | A replica transaction sees exactly one cut | Requirements | Repeated reads agree; no two readers disagree on the order of two writes | `NON_REPEATABLE_READ`, `DEPENDENCY_CYCLE` |
| 6 | An autocommit `SELECT` runs at one cut | sessions.md | The same, for key lists and secondary index scans over all shards | The same |
| 7 | A token never reads older data, on any router, by `SET` or by hint | Requirements, clients.md | No dependency path leads from the reader back to the token's source | `OLDER_THAN_TOKEN` |
| 8 | A connection reads its own writes and never goes back | consistency.md | The same, with the connection's previous operation as the source | `OLDER_THAN_TOKEN` |
| 9 | A replica read reflects every write acknowledged over 5 s earlier, or is refused | Requirements | From the arrival of the acknowledgement to the sending of each statement | `STALE_REPLICA_READ` |
| 10 | `max_staleness` tightens that | sessions.md | A tenth of the connections use 700 ms | `STALE_REPLICA_READ` |
| 11 | A long snapshot is fresh at its start, and then held | sessions.md | Held for up to 9 s, past the bound and the retained history | `STALE_REPLICA_READ`, `NON_REPEATABLE_READ` |
| 12 | Writes are never split between two primaries | Requirements | Every list that anyone read is a prefix of the final list | `DIVERGENT_READ`, `LOST_WRITE` |
| 13 | A site loss refuses writes for at most 30 s | Requirements | Per shard. Some site faults last 40 s, so that waiting for the site cannot pass | `LONG_OUTAGE` |
| 14 | Primary reads and read-write transactions see every write acknowledged before they began | consistency.md | They are aimed at the newest write, without its token | `STALE_PRIMARY_READ` |
| 15 | Snapshot isolation, with no lost updates | consistency.md | The dependency graph has no forbidden cycle. Some appends are computed by the client | `DEPENDENCY_CYCLE`, `MISSED_OWN_WRITE` |
| 16 | Every error but 9004 means no effect | consistency.md | Nobody ever reads the element | `ABORTED_WRITE` |
| 17 | A failed statement is undone and the transaction goes on; `ROLLBACK` and `ROLLBACK TO` undo | sessions.md | Clients go on to `COMMIT` after errors other than 1213 | `ABORTED_WRITE` |
| 18 | A transaction that lost its locks cannot commit the rest | sessions.md | The same clients | `PARTIAL_COMMIT`, `DEPENDENCY_CYCLE` |
| 19 | Readers see committed data only | replication.md | No element is read before its `COMMIT` was sent | `DIRTY_READ` |
| 20 | The router's own retries are idempotent | sessions.md | No element appears twice | `INVALID_CONTENT` |
| 21 | Errors have stable, documented codes | clients.md | Any other code fails the run | `UNDOCUMENTED_ERROR` |
| 22 | Up to two old, empty or damaged disks per shard catch up; a power loss everywhere heals | replication.md | Every copy is verified within 2 minutes of each fault, and no process exits by itself | `CLUSTER_FAILURE` |
| 23 | In-doubt transactions resolve without their router | consistency.md | The final reads of every list succeed, through every router | `CLUSTER_FAILURE` |
| 24 | Reads continue through a site loss and past a lagging replica | architecture.md | The served share of each kind of operation | `LOW_AVAILABILITY` |
| 25 | No promise depends on wall clocks; a full or slow disk costs only time | consistency.md, replication.md | All of the above, on separate machines | All |
| 26 | A transaction that is logged as several entries is atomic, also across a failover | architecture.md | One append in 400 has rows of 0.2 to 1.3 MB. These also cause evictions off the event loop | `PARTIAL_COMMIT`, `FRACTURED_READ`, `LOST_WRITE` |
| 27 | A plain `INSERT` over several shards that fails with 1062 has no effect, and one that succeeds replaces nothing | sql.md | Most first writes to a group are such inserts, and race for its lists | `ABORTED_WRITE`, `LOST_WRITE` |
| 28 | A commit that is read before its RESOLVE is whole, and at its commit position | consistency.md | Token reads follow a quarter of the writes at once, and `lag-router` delays RESOLVE | `FRACTURED_READ`, `OLDER_THAN_TOKEN` |
| 29 | A cached result passes a replica's checks, whichever event loop fetched the changes | architecture.md | Point reads and key lists of busy rows, on many connections. A key list mixes hits with misses | `STALE_REPLICA_READ`, `NON_REPEATABLE_READ`, `FRACTURED_READ` |
| 30 | An export is one fresh cut, and outlives every original holder of it if the losses come one at a time | export.md | Exports run through all faults, and are checked as one read of every list | `CLUSTER_FAILURE`, `FRACTURED_READ` |
| 31 | A long snapshot keeps the schema of its cut | sql-schema.md | It never gets 1412, though its index is replaced every 30 s | `UNDOCUMENTED_ERROR` |

## Promised, but checked elsewhere

| Promise | Stated in | Checked by |
|---|---|---|
| A write is on disk in a second site at the instant of its acknowledgement | Requirements | The simulator's `AcknowledgedOnTwoSites`; clients cannot see it |
| The promises hold under clock drift | consistency.md | The simulator |
| Reads run on replicas, and the router records each one's position | Requirements | `bench` reports the share; `SessionTokenTest` checks the read log |
| A lagging replica blocks no snapshot, and a waiting read holds no thread | Requirements | `ResilienceScenarioTest`; `bench --scenario replica-lag` and `token-wait` |
| A long export pins no row versions, and no primary serves it | Requirements, export.md | The two-hour hold in export.md; `ExportFaultIT` |
| A connection sees the row behind its duplicate key error | consistency.md | `ReplicaReadIT` |
| SQL semantics, other DDL, accounts and resource limits | sql.md, sql-schema.md, sessions.md | `DifferentialIT` and the modules' tests |

## Not promised, and so not checked

- **Strict serializability.** Write skew is allowed. Real-time order is checked per list, not as edges of the graph. With
  such edges, this legal history would be a cycle: `w` is acknowledged on shard 1; a primary read of shard 0 misses a later
  write `x`; a replica read sees `x` but not `w`, because shard 0's clock is behind.
- **That a write with an unknown outcome is over.** It may commit after the client has looked for it. The final reads
  therefore wait until the faults have ended and 5 s have passed. clients.md once advised a primary read before a retry, which
  contradicted this; it now asks for an idempotent retry. One attempt to provoke such a late commit, with a paused router, did not.

## The design of the check

**List-append, not counters or registers.** A read of a list shows every earlier write and their order, so the order of
versions needs no search, and an unknown outcome is settled by the final read. `bench` checks versions and sums online, which
is cheaper but cannot see a long fork or a lost update between clients.

**Elle or our own checker.** Elle was the first choice. It is published on Clojars, and `mvn dependency:get
-Dartifact=elle:elle:0.2.2` found nothing in Maven Central, the only repository that this build uses. It would also have
covered only rows 5 and 15: tokens, staleness bounds and undone statements need their own checks. The cycle check is one
class. Each operation gets a snapshot vertex and a commit vertex, and every dependency says that one is at or before
another. Any cycle then breaks snapshot isolation, so no search for particular patterns of anti-dependencies is needed,
and tokens are one more kind of edge.

**Failed operations are checked too.** Checkers usually ignore the reads of aborted transactions. An application has already
acted on those rows when its commit fails, and the promise says "every reader". This found the first bug in
[verify-bugs.md](verify-bugs.md).

**Clients stay with a cut-off router.** They move on only when it stops answering, because a cut-off router is the one that
could answer with stale data. Its refusals are reported as excused.
