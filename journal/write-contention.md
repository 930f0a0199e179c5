# Writers that starve each other

## Problem

Two reported faults: eight concurrent UPDATEs of 250,000 rows never finished, and a hot row that three sites wrote had 306, 0 and 1 commits.
`benchmarks/write_contention.py` runs both in several forms, on 4 shards at 40 ms, on a shared machine.

## A hot row

Locks already went to the oldest waiter, so `UPDATE` and `FOR UPDATE` were fair. Two other forms were not. Commits by site in 8 s:

| Transaction | 1 client per site | 4 | 16 |
|---|---|---|---|
| `SELECT ... FOR UPDATE`, `UPDATE` | 27, 28, 27 | 29, 28, 28 | 44, 46, 41 |
| Plain `SELECT`, `UPDATE` | 8, 66, 8 | 15, 48, 11 | 5, 92, 19 |
| `SELECT ... FOR SHARE`, `UPDATE` | 32, 0, 32 | 6, 49, 18 | 35, 39, 1 |

With `FOR SHARE` the youngest loses each deadlock, and its retry is the youngest again. So a connection's next transaction now inherits the age of one that got 1213.

With a plain `SELECT`, the site with the shortest time from read to write wins, and age has no part in that.

| Option | Verdict |
|---|---|
| Run the retry's reads as locking reads | A plain `SELECT` could then wait for 50 s, or be a deadlock victim. Not built |
| Abort the younger writer for an older reader | The primary does not know that the reader will write. Not built |
| **After two conflicts in a row, reserve the changed row before the next snapshot (chosen)** | One more round trip for that attempt. The reservation waits at most 1 s and lasts at most 400 ms, so it is in no deadlock, and no result depends on it |

In `ContentionScenarioTest`, 15 simulated seconds: 33, 31 and 31 commits with one client per site and plain reads, 56, 53 and 52 with eight, and 47 on each site with `FOR SHARE`.
On real processes with one client per site, 8 s gave 19, 15 and 24, and 23 on each site with `FOR SHARE`.
Fairness costs throughput there, 58 commits against 82, because a remote winner holds the row longer.

A client that thought for more than about 300 ms between its read and its write lost every time, so each further conflict now doubles both times ([F146](bugs/F146-retries-fail-on-a-hot-row.md)). One that retries on another connection still can.

## Large UPDATEs

Eight UPDATEs of the same 250,000 rows already finished one by one, in 2 to 15 s, since statements act on current rows. What remained was memory: transactions that did not fit together
grew at the same rate, and the largest, which was the nearest to its end, was rolled back.

| Option | Verdict |
|---|---|
| Roll back the youngest instead | One always finishes, but the rest get errors that MySQL does not give |
| Wait, with an edge in the deadlock detector | Needs edges between the shards of a node. Not built |
| **Wait only while an older large transaction is running (chosen)** | No deadlock is possible: one that is blocked or idle for 1 s loses its priority. The hard limit remains, and takes the waiters first |

`MemoryLimitScenarioTest` has eight transactions that need 1.4 times the limit. On real processes, eight UPDATEs of 250,000 distinct rows each took 4 to 6 s.
