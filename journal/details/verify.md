# The history checker

| Option | Default | Meaning |
|---|---|---|
| `--duration` | `2m` | Of load and faults. The check holds the history in memory |
| `--rate` | 500 | Operations per second, open-loop, on about as many connections |
| `--seed` | random | Repeats the sequence of faults. Timing, and so the history, still differs |
| `--faults KIND,...`, `--no-faults` | all | See [Faults](#faults) |
| `--history FILE` | `history-SEED.jsonl.gz` | Gzip-compressed JSON lines, after a versioned header |
| `--min-availability` | 80 | Percent, for each kind of operation |
| `--max-outage` | `30s` | For writes to any one shard |
| `--driver`, `--driver-property` | | As for [`bench`](benchmark.md) |

## Traffic

Each row holds a list, and each write appends a unique element, so a read shows all earlier writes and their order. Lists
come in groups of eight that span shards, and a few groups are far busier than the rest.

| Operation | Variants |
|---|---|
| Replica read or transaction | Prepared point reads, key lists and index scans; another client's newest token, by `SET` or by hint; `max_staleness` of 700 ms; idle for up to 9 s |
| Long snapshot | Held for up to 9 s |
| Primary read, strong read | Mostly of the newest write, without its token |
| Shared pool | A write on one connection of a pool, then a read of its group on another |
| Autocommit write | One to three lists, by upsert, `UPDATE`, or a plain `INSERT` that can meet an existing list |
| Shard sweep | An append to each shard in turn, about every 5 s, beside `--rate`. On many shards, a measured outage can be a few such intervals too long |
| Large write | One append in 400 has rows of 0.2 to 1.3 MB, so it can span several log entries |
| Read-write transaction | Reads, `FOR UPDATE` and `FOR SHARE` on keys and index ranges, appends computed by the client, savepoints, rollbacks, and `COMMIT` after a failed statement |
| Index rebuild | Every 30 s, the index that scans use is replaced online |
| Named cut | One after another, each exported and checked as a read at its creation. `read_cut` must return the same rows, also after the next cut, and `--since` must give the next export. A difference is a `CLUSTER_FAILURE` |
| Export | One after another, each checked as a single read of every list. One that fails is a violation |

Each operation but a long snapshot draws one of the three isolation levels. At the end, every list is read through each router, and then from the primaries.

## Lock guards

Beside that traffic, closed-loop clients run patterns that are correct on InnoDB only because of its locks. Three clients contend for each guard, and
sometimes hold its locks for up to 2.5 s, so a failover meets held locks. A transaction counts a payment's entries and adds one. The committed ones must
have counted 0, 1, 2 and so on, or the run reports `BROKEN_GUARD`. The entries are on one shard or on all.

| Guard | Levels |
|---|---|
| `FOR UPDATE` on the payment, or an `UPDATE` of it that changes nothing | All |
| `FOR SHARE` on the payment, against a transaction that closes it and must count every entry | All |
| `FOR UPDATE` or `FOR SHARE` on the entries, with no lock on the payment | REPEATABLE READ, SERIALIZABLE |
| No lock clause, on a range or on several rows: write skew | SERIALIZABLE |
| A job queue with `SKIP LOCKED` and `NOWAIT` workers. Each job must be done exactly once, or the run reports `JOB_NOT_DONE_ONCE` | All |

## Schema changes

Beside that traffic, rounds of DDL run one after another, each on a new table and with the routers in a new order. One router runs the DDL, a second
runs probes with its token, and two clients keep writing rows.

| Round | Must hold |
|---|---|
| Add, rename and widen a column; set a default; add an `ENUM` member | The second router shows the change at once: also in `LIMIT 0`, a condition without keys, `PREPARE` and `DESCRIBE` |
| Build and drop indexes; build a unique one over a duplicate | The finished index rejects duplicates; the failed one rejects none |
| Build global indexes, while writers on all routers compete for six unique values | At each compared cut no value has two rows, and lookups find the table's rows. A freed value can be inserted |
| Write duplicates on several shards during an `ALTER TABLE` that adds a global unique key and a column | Either both exist and one row, or neither and all rows |
| Write duplicates, run `ALTER TABLE`, or drop the index while a row lock delays its build | The build fails and every row stays, or the index comes first |
| `TRUNCATE`, `DROP` and `CREATE`, a swap by `RENAME` | An open transaction gets 1412, or sees its old rows. The check accepts those at READ COMMITTED too, although cellgate [returns them](../../docs/sql-schema.md) only at REPEATABLE READ |
| Create, change and drop a database or a read-only account with a random password | The second router shows each step |

Every round compares each readable index with its table at one cut, on replicas and on primaries, and the rows with the acknowledged writes. The
anomalies are `STALE_CATALOG`, `INDEX_MISMATCH` and `DDL_SIDE_EFFECT`. A round that a fault interrupts is abandoned, and its indexes are compared at the end.
A run continues for up to 2 minutes after `--duration`, until every kind of round has completed once; otherwise it reports `LOW_AVAILABILITY`.

## Faults

| Kind | Does |
|---|---|
| `kill-primaries`, `pause-primaries`, `move-primaries` | SIGKILL or SIGSTOP to the nodes of some primaries, leaving every shard three replicas; or a transfer |
| `crash-nodes` | Kills nodes that host up to two replicas of every shard, and restarts them at once |
| `lag-nodes`, `lag-router` | Delays applying, or RESOLVE, by 0.5 to 20 s |
| `kill-router`, `pause-router`, `kill-site`, `pause-site`, `partition-site` | Some last 40 s |
| `wipe-site`, `restore-site` | Restarts a site's nodes with empty disks or earlier copies of them; half the time without their [rollback-detection records](replication.md#quorums-old-disks-and-empty-disks) |
| `damage-file` | Inverts 16 bytes of a log segment |
| `kill-cluster`, `pause-cluster`, `reboot-cluster` | Every process. A reboot also deletes the rollback-detection records |

A fault lasts up to 10 s, and nearly a third overlap with a second one. The next starts 2 to 5 s after every replica is
verified, so no shard has more than two old or empty disks. Between faults, the cluster must recover within 2 minutes.

## Checks

The report has a count for each anomaly, and the operations of the first examples.
[consistency.md](consistency.md#how-each-promise-is-checked) maps promises to anomalies. The reads of an operation that
later fails are checked too.

Isolation is checked on the whole history. Write-write, write-read and read-write dependencies, locks and tokens put all snapshots and commits in order,
and any cycle is a `DEPENDENCY_CYCLE`. A query shows the absent lists in its range too, so predicates are included.

| Level | Has | So the check excludes |
|---|---|---|
| READ COMMITTED on primaries | A snapshot for each statement. Locks on existing rows | G0, G1, a fractured statement, and one that misses a lock's previous holder |
| REPEATABLE READ, and every level on replicas | One snapshot. Locks on absent rows too | Also lost updates, read skew and phantoms |
| SERIALIZABLE | A lock for every read | Every cycle among such transactions |

`LOST_LOCK` is a commit after another write to a locked list was acknowledged. `READER_CONFLICT` is error 1213 for a transaction that took no lock, unless
it ran during a fault or the 3 s after it.

A read must see its router's earlier writes, also during a fault.

**Availability** is the served share of each kind of operation. An operation that finds no idle connection within 2 s has
failed. Two kinds of failure are listed but not counted:

- *Conflicts* with the run's other clients, errors 1213 and 1412. There must be fewer of them than served operations.
  In a long snapshot, either is a violation.
- *Excused* failures: at a router that a fault killed, paused or cut off, and everywhere during a fault of the whole cluster
  or two faults at once.

With `--config`, `verify` does not know about faults and excuses nothing. To apply the same rule afterwards, list them in a file
and run `verify check HISTORY --fault-log FILE`. It affects only `LOW_AVAILABILITY`, `LONG_OUTAGE` and `READER_CONFLICT`.

```
# From the fault until `cluster start` returned, as `date +%s.%N` on the client's clock; then the sites that were down
1799230413.1 1799230433.4 east
1799230453.1 1799230469.3 east,west,north
```

## What it misses

Of nine bugs planted in real processes, runs of at most 2 minutes found six. The other three depend on exact timing,
which is the [simulator's](simulation.md) job. `verify` injects no one-way partition or clock drift itself. With `--config` it does not know when a site is
cut off, so it cannot report `ISOLATED_WRITE`. Its clusters are small and not overloaded, so it misses faults that need hundreds of shards or a backlog.

`VerifyIT` runs 50 s with faults in every build, and the unit tests in `workload` have a minimal history for each anomaly.
`SchemaVerificationIT` runs every kind of round, and catches the [mutants](simulation.md#mutants) that name it.
