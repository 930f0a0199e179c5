# The short path for key reads

**Goal:** halve a router's CPU per read. **Missed:** with the JVM options of a large host it fell by 14%, and its Java part by 21%.

## Problem

Routers take two thirds of the server CPU in the mix. A profile of 1750bcff, with an ordinary account, gave these µs per read on a loop that took 60:

| Kernel | Session | Writes | MySQL protocol | Cut | Netty | Cache | Node I/O | Catalog reads | The rest |
|---|---|---|---|---|---|---|---|---|---|
| 17.4 | 9.1 | 7.7 | 7.4 | 3.2 | 2.9 | 2.6 | 2.5 | 1.5 | 5.8 |

No method had 2% by itself. A point read ran about 60 classes, and most of them checked something that had not changed since the connection's last read.

## Options

| Option | Verdict |
|---|---|
| A second implementation that takes the socket, the token and the transaction from the session, and reruns anything unusual | A prototype saved 22 to 26% at equal loops, and 40% with half the loops. It served only root without TLS, and had no hedging, `KILL`, digests or budgets. Each of these would have existed twice, and a refused read would have waited twice |
| **One implementation, and an entry that skips the checks whose results are known** | Chosen. Errors, retries, `KILL`, timeouts, statistics and the choice of the cut are the same code on both paths |
| Pooled request objects | Not built: [removing allocations](router-allocations.md) has gained nothing before |
| Reading a field of each of a connection's 20 objects for a whole batch, so that their cache misses overlap | No gain: 46.3 → 45.0 and 41.5 → 43.7 µs. The profile blames the first use of each object, but the cost seems to be that of instructions. `alternatives/prefetch-connection-state.patch` |
| Reading from the socket without Netty's pipeline | Not built. It would save about 1.5 µs, and needs reflection on Netty's epoll registration |

## Design

`ShortPath` starts a query whose plan only copies values: primary keys, a list of them, or session values such as the token. It also runs `BEGIN`, `COMMIT`, `ROLLBACK` and `SET position_token` on a connection that has nothing open on primaries. It rests on three remembered results:

| Result | Holds until | Mutant |
|---|---|---|
| The connection's account is valid | The catalog changes, or the connection logs in again | `session-keeps-changed-account` |
| It has no named lock, table lock, temporary table, named cut or retained snapshot | That, or any statement on the general path | `short-path-keeps-connection-checks` |
| This account may run this plan | The catalog changes, which replaces both objects | `short-path-authorizes-any-account` |

The age of the cached accounts is still checked for each read (`short-path-ignores-account-age`). `ShortPathTest` runs random statements on both paths and compares them. `sql_short_path_statements_total` counts 95% of the mix's statements, which is all but its writes.

The other changes help every statement:

- **`ResultTable`** replaces 16 locked stripes. A lookup reads one index line and the record, and writes nothing. Fixed slots would save one cache miss, but hold neither long keys nor wide rows.
- **`KeyTemplate`** holds what the planner knows of the keys. `KeyReadExecution` serves point reads and key lists, which now return their rows in key order.
- **A batch is one object** in `CutSession`, and its hits share one clock check.
- **A response goes straight to the socket**, unless it needs TLS or output is queued.
- **A token is checked against the accounts once per router.** Each write of an ordinary account used to read the catalog first if its connection had presented a new token. The benchmark had run as root, which hid that (`token-never-checks-accounts`).
- **Equal settings are one object**, and a `SET` without strings is cached like a query. So is `SELECT @@transaction_read_only`.
- **The normalizer resumes after a prefix that it has seen.** It took 2.6 µs for Django's read of 18 columns, and a second pass for the memory estimate 1.7 µs.
- **A response of up to 4 KiB reuses a buffer**, as one of 512 bytes did.

## Gains

Method: eight cores of a shared Xeon virtual machine, 256 shards, 1,000,000 buyers, the mix with an ordinary account, one loop per router. The variants ran at once in different sites. Cells are µs of loop CPU per read, in the windows of one run. Other work loaded the host, so **compare only within a row**. No answer was wrong.

| Step | Reads/s per loop | Before | After |
|---|---|---|---|
| The short path, `KeyTemplate` and digests, after the cache | 9,000, cores saturated | 68.6; 69.4 | 64.9; 64.4 |
| Direct writes, and less work per command in `MysqlConnection` | The same run | 64.9; 64.4 | 62.0; 62.0 |
| Those two and the cache, against 1750bcff; each loop on a core of its own | 11,000 | 68.7; 63.5 | 42.7; 53.1 |
| The JVM's default inlining, which routers have on more than eight cores | 15,000 | 48.9; 52.5 | 42.7; 45.9 |
| Yet more inlining, and Netty's pooled allocator. Not kept | 14,000 | 35.0; 41.3 | 35.4; 41.5 |
| Prefetching further ahead of allocations. Not kept | 8,000, cores saturated | 53.8; 60.5; 59.9; 56.2 | 55.0; 61.2; 62.2; 56.7 |
| A young generation of 3 MiB, so that allocations miss fewer caches. Not kept: its collections cost more | The same run | The same | 50.4; 55.5; 58.6; 57.1 |
| **All that was kept, and the clock checks beside reads, against 1750bcff, both with default inlining** | 13,000 | **59.7; 59.6; 57.4; 55.6** | **51.7; 51.0; 51.2; 47.1** |

In the last row the kernel took 21 µs on both sides. Compilers were still running in its first two windows.

One core was up to a third slower than another, which explains the spread of the third row. Later runs swapped the cores twice a second. The first three rows have the reduced inlining of a small host, under which the old path's many calls cost more.

Text statements in batches of 40, nearly all cache hits, on 12 shards; both routers at once, three windows, µs per read:

| Traffic | 1750bcff | Now |
|---|---|---|
| Django's read of 18 columns | 27.9; 29.1; 29.1 | 22.6; 23.7; 22.8 |
| One column by a key of two strings | 19.5; 19.2; 20.7 | 18.0; 17.9; 19.2 |
| That read among the six statements that switch autocommit and the access mode for a read-only transaction | 165; 171; 168 | 105; 105; 103 |

TLS was not measured. It gains the short path, but not the direct write.

**My wrong guess** was that the checks and their classes were the cost. Where the compiler inlines them, they are a fifth of the Java time. The prototype's larger gain therefore probably comes from what it also replaced: the connection's protocol objects, Netty's pipeline and the per-replica links.

## A wrong result

`KeyTemplate` at first sorted a key list in ascending order, also for `ORDER BY ... DESC` within one shard. No test failed: the session tests' cluster makes every session a `Transaction`, which scans such a list. `KeyListTest` now runs both ways.

## The cache's misses

The hit rate was 60 to 70%, and I expected to find late change windows behind the rest. A counter for each cause, with three times the usual share of writes, showed otherwise. Per read, of 1.49 lookups:

| Hit | Never read before, in 37 s | Changed since | Cut beyond the window |
|---|---|---|---|
| 0.76 | 0.43 | 0.29 | 0.02 |

So polling more often gains at most 1% of the lookups. Only rows that travel with the change lists would help, and every router would pay for each write of a cached key. Not built.
In a long run, collisions in the table of change positions also count as changes; I did not measure them.

## What stands in the way

With default inlining, a loop that takes 40 µs per read spends them as follows.

| Kernel | MySQL protocol | Writes | Netty | Session | Node I/O | Cache | Cut | The rest |
|---|---|---|---|---|---|---|---|---|
| 17.0 | 3.8 | 3.5 | 3.0 | 3.0 | 2.2 | 2.1 | 1.7 | 3.7 |

- **The kernel's 17 µs cannot be removed here.** Sending to clients takes 10, of which half is the loopback's receive path.
- **No Java method has more than 1.5 µs**, and that one is Netty's read loop. Inlining saved about as much as the short path did, and prefetching data saved nothing, so the cost seems to be the size of the code that each pass runs. The virtual machine has no counters that could confirm it.
- A miss costs the router about 7 µs, much of it in objects that exist once per replica: its link, channel and pending calls. One link per node for reads should save 1 µs per read.
- A write costs 56 µs, without the kernel. It still takes the general path, and waits for a clock check of its account before its request.
