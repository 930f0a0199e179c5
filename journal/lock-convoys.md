# Lock queues that outlast their cause

## Problem

With the key skew of `verify` and 90 writes a second, one stall of the clients for 3 s raised the mean latency from about 0.2 s to 0.6 to 1.5 s for the remaining 50 s, with errors 1205. No row was above its capacity before the stall.

A statement asks all its shards at once. It takes a free row at once, and joins the end of a busy row's queue. The first row is then held for that whole queue, so a backlog lowers the capacity that would drain it.

## Options

`SkewedWriteLoad` reproduces it in the simulator: eight shards, 40 ms between sites, a lock timeout of 5 s, and the stall from second 10 to 13. Cells are mean latencies in seconds, by the time at which a write was due.

90 writes a second, three seeds:

| Order of a queue | 5 to 10 s | 15 to 20 | 20 to 25 | 35 to 40 | Errors 1205 | Deadlocks |
|---|---|---|---|---|---|---|
| Oldest first, as before | 0.24 | 0.83 | 0.61 | 0.69 | 57 | 186 |
| **First those that a deadlock probe has reached (chosen)** | 0.19 | 0.42 | 0.19 | 0.16 | 1 | 98 |
| First those past their first statement | 0.23 | 0.47 | 0.29 | 0.23 | 17 | 146 |
| Both | 0.18 | 0.34 | 0.19 | 0.18 | 0 | 87 |
| Both, and before them single-shard autocommit writes | 0.19 | 0.32 | 0.19 | 0.20 | 1 | 102 |
| Each inherits the age of the oldest that it blocks | 0.19 | 0.58 | 0.36 | 0.30 | 0 | 139 |
| Oldest first; an UPDATE is answered before its predecessor is applied (unsafe as tried) | 0.19 | 0.80 | 0.55 | 0.37 | 13 | 163 |

156 writes a second, which is about the default of `verify`, and one seed:

| Order of a queue | 5 to 10 s | 15 to 20 | 20 to 25 | 35 to 40 | Errors 1205 |
|---|---|---|---|---|---|
| Oldest first | 1.34 | 2.65 | 2.61 | 1.87 | 587 |
| **Reached by a probe** | 0.70 | 0.93 | 1.13 | 1.04 | 252 |
| By the number of probes that have reached it | 0.74 | 0.82 | 0.68 | 0.58 | 221 |
| Reached by a probe, or past the first statement | 0.72 | 0.85 | 0.66 | 0.87 | 238 |

I expected priority inheritance, the textbook answer, to win. It does not, because the blocked transactions are mostly young too. Shorter holds alone do not end the convoy either.
The variants with probes are within the noise of each other, so the simplest was chosen. InnoDB also grants first to the waiter that blocks others. At 156 writes a second the busiest rows exceed their capacity under any order.

## Design

A [probe](deadlock-detection.md) already visits each waiting transaction that its initiator waits for, on every shard. So the priority needs no message and no cluster version.

- Such a transaction counts as 5 s older. The experiments gave it strict priority, which could starve the others.
- A waiter that only other waiters block keeps its place. Its promotion would grant its lock, and end a wait that a router's graph may already have counted in a cycle.
- A probe that is dropped costs only the priority.

A new transaction that holds no lock on the shard now gets 1205 at once if the waiters, times the mean of the last 16 intervals between grants, exceed its timeout. It would get the same error later, and meanwhile hold a pooled connection.
The longest interval counts as 0, so one long holder causes no refusal. The tables above are without this rule, and its gain was not measured alone.

## Not done

A blocked autocommit statement could release its other locks and start again. That needs a new exchange with the router, and was not tried.
