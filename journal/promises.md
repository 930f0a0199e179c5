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

## A second check, of shared nodes and the shared log

The list below was made from the requirements and the manual, before reading the system's code or `verify`. Its recorder and
checker share no code with the project, and are not part of it.

| Promise | Observable form |
|---|---|
| 1. Saved writes survive | Acknowledged list elements, 100 kB rows and columns are in the final state; a cut-off site acknowledges nothing |
| 2. All or nothing | No final state and no read has a part of a transaction |
| 3. One cut, tokens, the three isolation levels | No cycle among snapshot, commit and token vertices; a `SERIALIZABLE` transaction is one vertex. No list is shorter than its token's source or its connection saw it, also across a reset |
| 4. The staleness bound | 5 s or 700 ms, from the acknowledgement to the sending of the statement |
| 5. One primary; writes within 30 s | Every read is a prefix of the final list. The gap between two writes of 300 rows each, which bounds each shard's outage |
| Definite errors; class 40 | No effect after an error, rollback, savepoint, reset or disconnect. After class 40 the transaction is over, and a `COMMIT` does nothing. Only documented codes |
| Locks | Read-modify-write loses nothing; a range guarded by a locking count has at most 3 rows; a `SKIP LOCKED` job runs once |
| A read sees its router's writes | A miss is excused only during an injected fault, and only if the router counted it or its counter was lost |
| Strong, primary and snapshot reads; exports | They miss no write that was acknowledged before they began. An export is one read of every list |
| Tokens cover the catalog | After `ADD COLUMN`, `DROP TABLE` and `TRUNCATE`, on every router, also with `LIMIT 0` and impossible conditions |
| Indexes agree with tables | Each index and its table at one cut, beside builds that succeed and fail; no duplicate in a readable unique index |
| Ids are never reused | Neither generated nor explicit values, after their rows were deleted |
| Resets and accounts | A reset drops variables and the transaction. `REVOKE`, a new password and `DROP USER` with a reused name act within 2 s, or 5 s during a fault |

**Method.** About 20 PyMySQL threads in each site share a pool that resets a quarter of its connections. Seven more run DDL and
account changes on random routers, and exports. Every statement is recorded with its result and times. The faults are kills and
pauses of nodes, routers and sites, partitions, lag, 33 s site losses, two old or empty disks (also during a partition, and with a second
kill during the rebuild), and a kill of every process that also removes the rollback-detection records. Unsynced writes were never dropped.

**The checker fires.** Each of its 21 verdicts was triggered by an altered record. On 711bf83 it reports open transactions after class 40, missed
router writes, outdated definitions under a token, broken guards, reused ids, rights of a dropped account, and primary reads that ignore `READ COMMITTED`.

| Commit | Shards, nodes | Seconds | Faults | Statements | Highest load average, 32 cores | Longest write gap in a 33 s site fault | Result |
|---|---|---|---|---|---|---|---|
| 83766f2 | 4, 20 | 100 | 3 | 135,670 | 81 | 1.1 s | Finding 1 |
| 57203f8 | 24, 6 | 220 | 12 | 230,731 | 105 | 2.4 s | Held |
| 821b8bf | 32, 6 | 280 | 12 | 312,426 | 149 | 2.4 s | Finding 2 |
| 90586f6 | 16, 6 | 240 | 9 | 180,285 | 255 | 9.7 s | Finding 3 |
| 90586f6 | 4, 20 | 150 | 7 | 105,108 | 255 | none run | Held |
| b6bf338 | 24, 6 | 240 | 15 | 302,785 | 85 | none run | Held |
| 2567ac6 | 24, 6 | 340 | 22 | 483,360 | 46 | 2.5 s | Held |

Commits from 821b8bf on have the shared log. The five promises held in every run. The stalest read missed a write by 4.7 s. In the last run's
site faults, the surviving sites refused 6 of 8,517 reads (finding 5). Writes resumed 8 to 20 s after a kill of every process.

1. **The manual contradicted itself.** sessions.md promised one cut for every read-only transaction. With `read_mode = 'primary'` at
   `READ COMMITTED` each statement takes a snapshot, as consistency.md says and as MySQL does. The page was corrected, and the
   checker now requires each such statement to be current.
2. **A paused router failed a long snapshot with 9006**, although both holders were running. It had lost its connections, and tried each
   holder once. A read now retries unreachable holders for 3 s (b6bf338). Afterwards, all six snapshots that spanned such a pause outlived it.
   A statement whose holders are really down now fails 3 s later.
3. **Two default reads missed their router's write with no injected fault**, by 56 and 192 ms, at a load average near 250. The router counted
   them in `router_reads_behind_own_writes`, so it had seen a shard stall and applied the documented exception. The exception now needs evidence that
   the shard has no primary: see [read-your-writes.md](read-your-writes.md#a-rejected-option-yield-only-while-a-shard-has-no-primary).
4. **Open: three of the last run's twenty errors 9006 came while only two nodes of one site were down**, although a snapshot's holders should be in two
   sites. The second holder is best effort and is not replaced, which would explain them, but that was not confirmed.
5. **The refusals in surviving sites are promise 4 at work.** The recorder sleeps for up to 7 s inside 1% of its transactions. The record of those six was not kept, so
   the site faults were run again (8202c94, 8 shards, 150 s). The surviving sites refused 16 of 10,335 reads. Each was a later statement of a `READ ONLY` transaction, 4.75 to 6.96 s
   after its first, when the cut could miss a write older than 5 s. So was the one refusal among 3,322 reads between the faults. No first statement was refused.

## The second check, with replica moves

The product had gained promises that the recorder above never exercised. They were listed from the manual again, and the recorder was extended: 24 verdicts.
Each of the three new ones was triggered by an altered record.

| Promise | Stated in | Observable form |
|---|---|---|
| The cluster serves throughout a move, with every promise | deployment.md | `add-node` or `remove-node` starts before about half of the faults, and is not awaited. `repair` runs while a node or a site is down |
| Moves complete, with five replicas and at most two in a site | replication.md | The placement, at most 90 s after the final reads |
| Every promise holds with two sites cut from each other, or a slow host | resilience.md | Both directions, one direction and flapping; 200 ms per disk operation on the node with the most primaries |
| A global index agrees with its table at every cut, and is unique | sql-schema.md | Contended inserts, upserts and key changes on 40 values, beside online builds. A fifth of the lists' key lookups use a global index, so tokens and staleness are checked through it |
| All readers of a named cut agree, and it outlasts lost holders | named-cuts.md | A cut about every 15 s. Its first read joins the dependency graph, later reads must equal it, and all are read after the faults |
| Cached reads, and reads that pass uncommitted entries, are as fresh as others | consistency.md | The existing point reads of hot keys. One router had answered 23,934 reads from its cache at the end of the second run |

Not covered: adding and removing routers, incremental exports, forced recovery, and the 30 s limit for each router by itself (the gap counts a write through any router).
Shards held only megabytes, so a move took seconds. All runs had 24 shards, began with 6 nodes, and shared the machine with other test runs.

| Commit | Recorder | Seconds | Faults (with a learner) | Replicas added | Statements | Highest load average | Longest write gap in a 33 s site fault | Result |
|---|---|---|---|---|---|---|---|---|
| 0f5312c5 | Old | 340 | 18 | 0 | 414,410 | 97 | 2.2 s | Held |
| f946650c | Extended | 400 | 17 (10) | 151 | 598,069 | 67 | 2.5 s | Findings 6 and 7 |
| 35d9b376 | Extended, same seed | 400 | 17 (11) | 169 | 595,749 | 84 | 2.6 s | Findings 7 and 8 |
| 74967900 | Extended | 340 | 15 (10) | 158 | 536,798 | 79 | 1.7 s | Findings 9 and 10, and one refused read of a named cut |

The five promises held in every run. The stalest read missed a write by 4.7 s. Only finding 9 is a wrong answer, and only there did load play a part.

6. **The last holder of a named cut never copied it after a restart.** It became active only once a peer held the cut too. After a kill of every process with two lost disks,
   that replica was moved: 6 of 23 cuts stayed unreadable, and `remove-node` had not finished after three minutes. A holder now offers the cut once a majority has answered and none lists it as ended
   (35d9b376; `NamedCutScenarioTest` fails without it). The cost: a released cut can spread again until its lease ends, if a holder missed the release and all peers have restarted since.
7. ([Since addressed](cuts-during-moves.md).) **A named cut is refused with 9006 while its reachable holders are all replaced replicas.** Routers ask only present members, and a replica receives about one cut per 5 s round.
   The cause is from the code and the logs. An attempt to provoke it alone, with one cut and all six nodes removed, got 77 answers and no refusal.
8. ([Since addressed](cuts-during-moves.md).) **5 of 27 named cuts were lost on one shard.** For four, site `c`'s holder had been replaced 5 s before a kill of every process, and the disks of the shard's followers in `a` and `b` were emptied 20 s later.
   A node that starts deletes its replaced replicas (`HostedReplicas.deleteLeftovers`), whatever cuts they hold. The fifth followed a move and four lost disks in 45 s, and was not traced.
   The manual allowed a loss of all holders before a copy completes, but said that a replaced replica keeps its cuts; it now states the exception. The fix is to start such a replica again, and to keep it until
   every reachable site has a holder, not only two replicas.
9. **Two default reads missed their router's write with no injected fault**, by 36 and 157 ms, at a load average of 79. The router counted them. At that moment two planned handovers took 250 ms
   instead of the usual 60. `hasNoPrimary` probably took that for a lost primary, which the manual's conditions allow, but a planned transfer should make reads wait. The voters of a transfer did report no contact until the successor's first append.
   They now report contact while their promised lease lasts, and `ReplicationTest` fails without that.
10. ([Since addressed](cuts-during-moves.md).) **`remove-node` stalled again**, so finding 6 was not its only cause. With 30 named cuts, nine replaced replicas were still kept for a retained snapshot 90 s after the last copy. Every cut was readable. The cause was not found.

One mistake was the recorder's. In the f946650c run it read named cuts on pooled connections, whose tokens were newer, and got the documented 9006 78 times. Later runs use new connections,
and the checker exempts only that message.
