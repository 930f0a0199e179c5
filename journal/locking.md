# Locks and isolation levels

## Problem

Transactions had snapshot isolation with exclusive key locks. The usual refund guard (lock the payment, sum its refunds, insert one) paid 160
against a payment of 100: the snapshot was older than the lock wait, and locking statements skipped rows inserted after it. A job queue ran at
1.9 jobs/s, as reported for the previous release, since `SKIP LOCKED` did not exist.

Only the chosen options were built. The costs of the others are arithmetic.

## Range locks

| Option | Cost |
|---|---|
| A key lock on each scanned row, and gap locks between, as in InnoDB | About 100 bytes per scanned row, in memory and in the PREPARE. An unindexed UPDATE would reach the 64 MiB limit |
| Lock the requested range before the scan | `LIMIT 1` locks the whole table, and `SKIP LOCKED` has nothing to skip |
| **Check each key as the scan passes it, then lock the passed range in the scan's mode (chosen)** | One entry per page. Every wait is for one key, so the queue per key and its hand-over stay, and a hot row wakes one waiter |

Index entries get only a gap lock, and the row lock protects the rest. A shared or exclusive lock on an entry would deadlock a scanner that
waits for the row with the holder that deletes the entry, which is what a queue's workers do.

The program evaluates its conditions before `lockRow`. One call therefore serves READ COMMITTED (lock only matching rows), semi-consistent
reads, and `SKIP LOCKED`, whose skipped rows count against the page's budget.

## Moving the cut

A shard used to ask the router for a later cut, and the whole batch ran again. With range reads that does not converge: on a busy table each run
finds a newer version. Now a shard moves by itself, and replies with the position through which its result holds. A result that locks protect is
never repeated, only confirmed. READ COMMITTED has no such protection, so from its fourth attempt it locks ranges until the batch ends. Without that,
the scenario with 500 inserts/s does not finish in a second.

The same position lets the first read run beside the strong round. The read repeats only on a shard whose reply ends below the strong cut, usually
the one in the router's own site.

## NOWAIT and SKIP LOCKED after a commit

A client hears of a cross-shard commit before RESOLVE releases its locks, so its next `NOWAIT` would fail on a committed transaction. Both policies
wait for a PREPARE that was committed here when the statement arrived. A queue nearly always has one in range, so `SKIP LOCKED` first evaluates the
row as that PREPARE would leave it, and waits only if it would match.

## LIMIT over several shards

| Option | Result |
|---|---|
| Each shard keeps what it locked | With three jobs on three shards, one worker locks all and the next finds none |
| Read candidates, then lock the first | All workers choose the same row: about one job per round trip, 25/s |
| Release the surplus without waiting | Saves a round trip, but a statement that starts later in another site can still skip those rows |
| **Release the surplus and wait (chosen)** | Five round trips per job: two to claim, at most one to update, two to commit |

`benchmarks/job_queue.py`, 4 shards, 40 ms, 16 workers in three sites, on a shared 32-core machine. No run had a rollback or repeated a job.

| Run | Load average | REPEATABLE READ, index | no index | READ COMMITTED, index | no index |
|---|---|---|---|---|---|
| First version, new JVMs, 800 jobs | 48 | 41.6 | 68.1 | 69.4 | 69.3 |
| First version, 400 jobs | 86 | 67.1 | 61.5 | 59.4 | 61.1 |
| With the change below, new JVMs, 800 jobs | 39 | 72.1 | 77.8 | 85.0 | 87.4 |
| The same, again | 34 | 77.5 | 78.5 | 82.4 | 85.6 |

I did not find the cause of the 41.6; it was the first run on new JVMs of an overloaded machine. REPEATABLE READ did not change between the
versions, so its gain is the machine's.

I expected READ COMMITTED to be the faster level, since it commits on one shard. Its claim took 133 ms against 95: it passed rows whose commit was
appended and waited for that commit, although it returned none of them. `SKIP LOCKED` at that level now depends only on the rows that it locks.

## A statement that both locks and takes the snapshot

`SELECT (SELECT SUM(amount) FROM refunds ...) FROM payments WHERE id = 1 FOR UPDATE` refunded twice at REPEATABLE READ, and once on MySQL. InnoDB
takes its snapshot at the first unlocked read, after the lock wait; ours preceded the wait, and a holder that only locked the row left no version that moves it.
Taking the snapshot in a later batch would miss joins that run in one program. So such a statement uses READ COMMITTED's rule: a new lock raises the cut to the
shard's last release. If an earlier batch's unlocked reads have changed by then, that is a conflict.
