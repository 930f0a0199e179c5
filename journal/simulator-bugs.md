# Bugs that the simulator found

Seed numbers refer to the code of the time. Any change to the system or the simulator gives a seed another run.

## 1. A session read at two cuts (wrong answer)

Seed 84, and 7 of the first 2,000. `AtomicVisibility`, `BoundedStaleness` and `ConsistentCut` all reported it.

A router that had just started had no reports, so its site cut was 0. In a cluster younger than its history a copy
accepts cut 0 and returns no rows. `CutSession` also used 0 for "no cut chosen yet", so the next statement chose a
new cut, and one transaction saw a row both absent and present.

Fix: a cut is never below the cluster's initial position. Test: `routerWithoutReportsStillKeepsOneCut`.

## 2. A paged scan missed an old acknowledged write (wrong answer)

Seed 3165, one of the first 4,000. `BoundedStaleness`.

A cross-shard transaction had its PREPARE at position p on this shard and committed at c > p. It was acknowledged, but
a crash kept it in doubt here for longer than the read's bound. A scan at a cut between p and c passed the freshness
check, since the floor rises to c only when the RESOLVE is applied. For a read of one page that is safe: it waits on
the in-doubt row and is then checked again. Here the first page ended before that row, and later pages are not
checked, so the scan went on at a cut that omits the write.

| Option | Verdict |
|---|---|
| Check every page | A long result would be refused after 5 s although it started fresh |
| Refuse a later page that meets a version with p <= cut < c | That is normal at the site cut, so healthy scans would fail |
| Send the first page's floor with every later page | Exact, but it needs new fields and per-shard state in the session |
| A first page with a continuation waits until nothing is in doubt at or below the floor | Chosen |

The cost: while a transaction has been in doubt for longer than the bound, scans of several pages on its shard wait or
are refused, even if they would not touch its rows. Reads of one page are not affected.
Test: `pagedScanDoesNotSkipAnOldCommitThatResolvesAboveItsCut`; planted fault `unchecked-later-pages`.

## 3. Deadlock probes multiplied without bound (outage)

8 of the first 2,000 seeds. At first it showed only as a run that never ended, which is why `Liveness` now limits a
process to 100,000 events a second.

A probe that enters a cycle which does not contain its initiator circles until its hop limit, 32. A transaction that
waits on two shards forwards it to both, so the count doubles with each lap. Two transfers in opposite directions and a
third transaction behind them were enough to saturate a router and two primaries.

Fix: a transaction forwards one probe per initiator in 100 ms (`ProbeFilter`).

## 4. A full disk stopped a node that was receiving a snapshot (crash)

Seed 893. `NoUncaughtException`.

The engine's import throws on a full disk, and an exception in blocking work stops the process. Now a failed chunk
aborts the transfer, which frees its space. A failed installation is retried, because its switch may already be durable.
Test: `copyCatchesUpBySnapshotOnceItsDiskHasSpace`.

## Seen and not changed

- A node whose log is empty cannot start on a full disk. It exits with the cause, and the simulator restarts it later.
- A statement's 5 s of waiting for a primary counts from its first failed attempt. If it then waits long for a lock and
  the primary moves, it gets error 9003 at once instead of another attempt. The error is definite and retryable.

## Failures that were the simulator's own

- A backup of a deliberately damaged log lost the mark that allows `LogCorruptedException`.
- A fault trigger fired after it had been cancelled, because an earlier trigger had stalled the same send. Its pause
  never ended.
- With a lock timeout of 50 s, clients that idle for up to 8 s while holding a hot row made queues that needed over 30 s
  to drain (3 of 4,000 seeds). The traces showed steady progress. The 30 s now restart whenever a session ends; the
  sessions are finite, so one that never ends still fails the run.

## A writer that lost a lock saw half of the next writer (wrong answer)

Seeds 59666 and 90566, after timing changes elsewhere had reshuffled the schedules; the same 100,000 seeds had passed twice.
A transaction wrote a row, lost that lock in a failover, and then moved its snapshot on another shard. It could not commit,
but its statements had shown one cross-shard transaction in part. The root cause was treating locked rows as needing no
validation. See `commit-protocol.md`. `writerThatLostALockDoesNotSeeHalfOfTheNextWriter` covers it.

## A timer for every waiting call (overload)

Seed 12 with 256 shards: during a long outage, one router ran over 100,000 events in a second. Each waiting call of each
256-shard read had its own timer. Calls now share one timer per 4 ms.

## Locks granted in arrival order collapsed under a backlog (overload)

Seed 55394, the only failure of the first 55,870. `Liveness`: a transaction had no answer 30 s after the load had stopped.

The first guess was a lost wake-up or an undetected deadlock. The trace showed neither. Some hundred transactions had queued for a few hot keys, and the backlog
resolved one deadlock at a time, each in about 0.3 s. A transaction that held a lock on one shard waited 7 s on another, behind newer transactions that
held nothing yet, and each grant tended to close a new cycle. Commits fell from about 5 a second to under 1.

| Option | Verdict |
|---|---|
| Probe at once when a lock changes hands | Would save about 75 ms of each 0.3 s, and add probes. Not built |
| Abort the younger transaction instead of waiting (wound-wait) | No deadlocks, but `UPDATE ... SET quantity = quantity - 1` must queue, not abort. Not built |
| Grant each lock to the oldest waiter | Chosen. All shards then use one order, and the oldest transaction is next wherever it waits |

With that seed, committed sessions rose from 187 to 483, and deadlock victims fell from 556 to 221. It still builds a backlog, since it offers more than its hot keys can take.
No transaction starves, because ids grow with time. Test: `LockTableTest.grantsTheOldestTransactionFirst`.
