# Checking isolation levels and locks

## Problem

`verify` and the simulator checked snapshot isolation only, and neither ran a range lock or a shared one. Both passed while the refund
guard paid 160 of 100: that outcome is write skew, which snapshot isolation permits.

## Options

| Option | Result |
|---|---|
| One checker for each level, on the operations of that level | Not built. It cannot see a cycle that passes through two levels |
| **One graph, whose vertices and edges depend on each operation's level (chosen)** | READ COMMITTED has a snapshot for each statement. A lock adds an edge from its holder's commit to the next writer's. SERIALIZABLE locks every read, so it needs no rule of its own |
| The refund guard as a limit on the sum | Not built. Only a race for the last refund of a payment would show |
| **Each guarded write records the count that it saw (chosen)** | Any two commits with one count are a violation |
| A second workload and checker for SQL in the simulator | Not built |
| **Translate the existing session plans into SQL (chosen)** | Every invariant applies unchanged, even the one that looks for a write's bytes on two disks |

A lock that is lost by a transaction without writes makes no cycle, so it has a check in real time: no write to a locked row may be
acknowledged before the holder sends COMMIT.

## Findings

- No wrong result in `verify`: 4 minutes with every kind of fault on 3 shards, and 5 minutes of failovers on 4, with 4,075 and 5,878 guarded writes.
  With the mutant `no-range-locks` in the nodes, 20 s gave 29 `BROKEN_GUARD`, 3 `DEPENDENCY_CYCLE` and 1 `LOST_LOCK`.
- Seed 769 broke `AtomicVisibility`: a paged UPDATE at READ COMMITTED missed a row that was inserted behind it, and saw another row of the
  same transaction. InnoDB does that too, so the absent rows of such a statement are no longer observations.
- With 256 shards, SQL on a secondary index made a router exceed the limit of 100,000 events a second. The first guess was deadlock probes,
  which went to shards that had already answered: 5,918 messages in that second. Fixing that did not suffice. The rest is about 100 statements over
  all shards that resume together after a power loss; each also polls every shard without a primary every 20 ms. The polling remains. SQL sessions
  now keep the bound of 8 shards for each statement that the other sessions have. [T4](bugs/T4-simulated-scans-limited.md) has what changed later.
- Three of about 3,700 seeds stepped a wall clock during a suspension, and broke a lease or the staleness bound. A step back cancels the only
  evidence of a suspension, which is outside the clock assumption, so the simulator now undoes it when the machine resumes.
- Some older mutants are found later than before: `lookup-keeps-floor` at seed 907 (144 before), `resolve-keeps-floor` at 1,447 (25), and
  `unchecked-later-pages` at none of 1,500 (25), so it got a scenario. New fault kinds and cut rules arrived at the same time as the lock waits
  of these sessions; their shares were not measured.

## Absent rows at READ COMMITTED

The first checker ignored every row that a locking statement with a page size found absent. Now such a row is exempt only from the
one-snapshot checks, and only if the statement had a second page (for SQL: a small page size). Recency and tokens apply to it.
Seed 4317 then failed: a descending scan of the index `(address, version)` ended a page before a row, and an update moved the row's
entry behind it. InnoDB's cursor misses such a row too (reasoned, not run), so exactly that case is excused.
