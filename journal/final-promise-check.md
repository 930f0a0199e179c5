# The last check of the promises

A model that wrote none of the code listed the promises of the requirements and the manual, and checked recorded requests against them.
All runs had 8 shards, six nodes, three routers and 40 ms between sites, on four cores of a machine that also ran the test suite.
07b87fc1 has the final product code.

## Promises and their checks

[promises.md](promises.md) has the detailed list for `verify`. "Recorder" is the separate client described below.

| Promise | Stated in | `verify` | Recorder |
|---|---|---|---|
| An acknowledged write survives the loss of a site | Requirements | `LOST_WRITE`, `ISOLATED_WRITE` | Every acknowledged ledger row exists at the end |
| A cross-shard transaction is all-or-nothing | Requirements | `PARTIAL_COMMIT`, `FRACTURED_READ` | Balances, orders and items have equal sums |
| A replica transaction sees one cut | Requirements | `NON_REPEATABLE_READ`, `DEPENDENCY_CYCLE` | Its eight statements agree |
| A token never reads older data | Requirements | `OLDER_THAN_TOKEN`, `STALE_CATALOG` | Another connection's token shows its write |
| A replica read is at most 5 s stale | Requirements | `STALE_REPLICA_READ` | Each writer's newest ledger row |
| Writes are never split, and resume within 30 s | Requirements | `DIVERGENT_READ`, `LONG_OUTAGE` | |
| Strong and primary reads and long snapshots see all acknowledged writes | consistency.md | `STALE_STRONG_READ`, `STALE_PRIMARY_READ` | The staleness check, with a bound of 0 |
| A read sees its router's writes | consistency.md | `MISSED_ROUTER_WRITE` | |
| A definite error has no effect | consistency.md | `ABORTED_WRITE` | No ledger row of a failed transaction |
| Isolation levels and locks | consistency.md | `DEPENDENCY_CYCLE`, `BROKEN_GUARD`, `LOST_LOCK` | Writers use all three levels |
| A join reads one cut | README.md | | A join of three tables equals their scans, and is consistent under autocommit |
| Global indexes agree with their table, and unique keys hold | sql-schema.md | `INDEX_MISMATCH` | Lookups by three global keys equal the scan |
| No cut has an orphan | sql-schema.md | | Inserts of children race with cascading deletes |
| Schema changes run online | sql-schema.md | `DDL_SIDE_EFFECT`, `STALE_CATALOG` | |
| An export is one cut; a named cut never changes | export.md | Exports, `read_cut` and `--since` | Equal hashes on all routers, across faults and moves |
| Replicas move while the cluster serves | deployment.md | Primaries only | `add-node` and `remove-node` |
| A restore is exact at a token, for any shard count | backup.md | | Hashes of the final state and a named cut, from 8 into 3 shards |
| Grants survive restarts and restores | backup.md | | One granted and one revoked table |

## The recorder

It is a throwaway Python client that shares no code with cellgate, and is not in the repository. Twelve closed-loop writers insert, delete and
move orders between shard keys, with a few busy buyers. Six readers use every read mode. A run lasts 170 s, with `backup --follow` throughout:

1. SIGKILL to site a for 10 s, SIGSTOP to site b for 8 s, and a partition of site c for 10 s.
2. `add-node`, at once SIGKILL to another node, then `remove-node`, and a one-way partition for 8 s.
3. After the load: SIGKILL to every process, a restart, and two restores.

As a control, the checks of a transaction were applied to eight separate autocommit statements, which need not agree. They failed in 44 of 350
such reads of the first run, and each check but that of uniqueness failed at least once.

## Results

| Run | Commit | Requests | Result |
|---|---|---|---|
| `verify --duration 4m --rate 200 --seed 4601` | 795ee911 | 50,935 operations, 10 faults, 8,397 acknowledged writes (3,429 cross-shard), 28 exports | **Failed** with `LOW_AVAILABILITY`: 78.5% of write transactions were served, against 80%. No other anomaly. Stalest read 4.5 s, longest outage 5.2 s |
| Recorder | 795ee911 | 3,496 commits, 2,420 sets of eight reads | No violation. The restart and both restores gave equal hashes |
| `verify --duration 4m --rate 200 --seed 4602` | 07b87fc1 | 51,649 operations, 12 faults, 10,839 acknowledged writes (4,599 cross-shard), 32 exports | Passed: at least 92.9% of each kind was served. Stalest read 4.2 s, longest outage 2.5 s |
| Recorder | 07b87fc1 | 3,516 commits, 2,411 sets of eight reads | No violation. The restart and both restores gave equal hashes |

During seed 4601, a second cluster, a build and an integration test shared the four cores. That may explain the failure, but it was not traced, and that seed was not repeated.
Most failed writes of the recorder are the intended errors 1062 and 1452. [full-size-proof.md](full-size-proof.md) has the runs with power loss on real machines, which this tester did not repeat.

## Grants and digests

On 795ee911, an account with grants on three tables and views and one database sent about 110 statements: views, common tables, subqueries in each clause, temporary tables,
`CREATE TABLE ... SELECT`, foreign keys, `EXPLAIN`, a named cut, every table of `information_schema`, and `mysqldump --all-databases`.
None read or changed a row outside the grants; about a fifth were refused as unsupported. A `REVOKE` on one router applied at once on another, also to a named cut and a server-side prepared statement.
Digests had no password or literal, and neither had 2,077 lines of the slow log, by a search for quotes and numbers.

Names outside a grant are visible in two places, which were not changed:

- `SHOW CREATE VIEW` and `information_schema.views` give the text of a granted view, with the tables and columns behind it.
- Error 1451 named the child table, its constraint and its columns. `ScopedAccess.redactError` omits them now.

## Not checked

- A binlog feed, because cellgate has none. The change stream of backups was checked only through restores.
- `restore --follow`, `--to-time`, S3, faults during a restore, rolling upgrades, forced recovery, TLS and named locks.
- Joins, foreign keys and restores under wiped disks, power loss or more than 8 shards.
- Unknown outcomes in the recorder, which had none.
- `ISOLATED_WRITE` and lagging replicas: neither seed drew a partition or a lag fault. Only the recorder ran under partitions.
- Clock faults, suspended machines and the open bugs of `docs/limits.md`; throughput, latency and a hold of two hours.
- Fuzzing of decoders, which is `DecoderFuzzScenarioTest`'s job.
