# Query planning and execution

## Problem

A node is one event loop that also replicates, so a statement must run there in short calls that can be suspended and
run again. The router must stream results of any size, and a point read must cost next to nothing on top of its hops.

## Design

These choices were reasoned, not measured against their alternatives.

| Question | Chosen | Rejected |
|---|---|---|
| State between pages | A continuation with one key per join level. The next page reads those rows again, free of charge, so even a one-key page advances | Cursors on the node: they need leases, and tie a scan to one copy |
| Who computes key ranges | The router for the first table, so each shard gets only its keys; the node for inner tables | Sending the conditions: a list of 200 keys would go whole to every shard |
| Merging | Rows carry byte-comparable sort and distinct keys beside a finished MySQL row. The router never decodes a row | Decoding and comparing by collation in the router |
| Expressions after GROUP BY | A group keeps its first row's columns, so the select list binds as it does without groups | Matching expressions against the group keys |
| UPDATE of the scanned index; LIMIT over shards | Collect the primary keys, then modify those. Skipped when the changed column is fixed by the seek, since the row then leaves the range | Remembering visited keys in the continuation, which grows without bound |
| Large INSERT | The router cuts it into requests | Continuations, which resend all arguments with every page |
| Changing a shard key | Error 1235, and only if the value really changes, since ORMs assign every column | Moving the row: a second write path across shards |
| `information_schema`, no FROM | The node's program runs in the router on constant rows | A second set of operators |

## Checks

- `RandomStatementTest` compares three shards, with pages down to one key and forced restarts, against full scans of one
  shard. 30,000 statements (`-Dcellgate.statementCount=5000`) agreed; the default is 1,800.
- The expected output of the `select`, `join`, `group` and `write` scripts was generated on MariaDB 10.11. Rows were equal.
  Duplicate-key messages name the table, as MySQL 8 does.
- Planning had unbounded work: 10,000 row comparisons beside an IN list of 60,000 values matched the list again for each
  of them, and a test with that statement was stopped after 280 s. With a limit on that expansion it takes 0.2 s. Sixteen
  tables with 4,000 conjuncts still took 3.7 s, hence the limit of 1,024. Repeated aliases and very large expressions had
  the same flaw, by inspection: the first are now counted, and the second shorten pages.

## Beside MariaDB, first measurement

These figures, and those of changes 1 to 4, were taken while a bug kept all hot code at the C1 tier.
[first-release-queries.md](first-release-queries.md) has later ones.

One `mariadb` client ran against each server in turn, and the rows were compared.
One virtual machine with 8 AMD EPYC cores held the client, MariaDB 10.11 and all 23 processes of 4 shards with 40 ms links.
All data was in memory. Times are milliseconds per statement: the median of three runs after a warm-up, with the worst in
parentheses; the load ran once. CPU is that of all servers above idle, and is rough.

The short statements ran only 100 to 2,000 times per run, so they include JIT compilation and the wake-ups of a single
client. They show latency, not the cost of a read under load. The point read repeats its keys and the router's read cache
was on; before that cache it took 0.58 to 0.79 ms. The client limits "all rows" and "all wide rows" on both servers.
MariaDB's own scans varied by up to 1.8 times between two runs of the script.

| Statement | 100,000 orders | MariaDB | 1,000,000 orders | MariaDB | CPU at 1,000,000 | MariaDB |
|---|---|---|---|---|---|---|
| Load, all statements | 13,889 | 2,133 | 143,260 (before change 4) | 16,237 | 177,930 | 13,340 |
| Point read | 0.26 (0.26) | 0.25 (0.29) | 0.14 (0.16) | 0.14 (0.14) | 0.17 | 0.07 |
| 200 keys | 1.32 (1.71) | 1.12 (1.35) | 1.23 (1.65) | 0.91 (1.18) | 4.0 | 0.7 |
| Prefix, 10 rows | 0.84 (1.49) | 0.43 (0.43) | 0.80 (0.90) | 0.20 (0.21) | 0.81 | 0.10 |
| Index range, 1,000 rows | 4.05 (4.32) | 4.22 (4.94) | 3.54 (4.38) | 5.22 (5.24) | 6.7 | 4.5 |
| Covering range | 2.56 (2.61) | 1.02 (1.45) | 1.89 (2.09) | 0.67 (0.78) | 4.5 | 0.45 |
| Scatter, LIMIT 20 | 1.26 (1.40) | 0.44 (0.49) | 0.74 (0.81) | 0.27 (0.36) | 2.3 | 0.18 |
| Join, one buyer | 0.88 (0.92) | 0.23 (0.23) | 0.75 (0.95) | 0.20 (0.21) | 0.76 | 0.12 |
| Join, all rows | 90 (94) | 82 (83) | 599 (795) | 725 (745) | 1,795 | 720 |
| COUNT(*) | 39 (39) | 27 (28) | 273 (306) | 116 (118) | 706 | 100 |
| Filter | 51 (53) | 24 (25) | 396 (402) | 248 (249) | 1,231 | 230 |
| 3 groups | 61 (69) | 77 (78) | 430 (461) | 385 (697) | 1,767 | 380 |
| Group per buyer | 78 (79) | 38 (39) | 582 (597) | 314 (325) | 1,784 | 310 |
| Top 10 | 60 (60) | 51 (52) | 419 (423) | 225 (246) | 1,340 | 210 |
| Sort all | 185 (191) | 95 (108) | 1,709 (1,716) | 799 (935) | 2,816 | 600 |
| All rows | 146 (158) | 127 (138) | 1,388 (1,494) | 1,378 (1,416) | 2,359 | 760 |
| All rows in key order | 148 (158) | 131 (134) | 1,824 (2,041) | 2,145 (2,496) | 3,019 | 730 |
| One row of 16 KiB | 1.13 (1.24) | 0.40 (0.49) | 1.33 (1.36) | 0.38 (0.43) | 1.2 | 0.18 |
| All wide rows | 156 (162) | 153 (170) | 1,586 (2,077) | 1,570 (1,621) | 1,363 | 230 |

## Changes

Changes 1 to 3 were measured together, as CPU samples of one thread on a busy 32-core machine with 100,000 orders: three
runs before and three after, not alternated. Each affects a different statement.

| # | Change | Before | After |
|---|---|---|---|
| 1 | Sort cache-sized runs, keep them serialized, and compare an 8-byte key prefix first. One tree of all rows had 58% of the router's samples in insertion and comparison | 325 to 357 ms in the router | 112 to 131 |
| 2 | A join reuses the last key lookup of each level. Without statistics it starts at the child table, and read the parent once per child | 159 to 171 ms per node | 72 to 88 |
| 3 | Fetch a cursor's key only when it is needed | COUNT(*): 27 to 32 ms per node | 25 to 33: within the noise |
| 4 | Pages on primaries are four times as large. A COUNT(*) of 1,000,000 rows in a read-write transaction made about 250 round trips between sites | 11.4 s (one run) | 2.8 to 3.1 |
| 4 | The same, for INSERTs of 8,000 rows, alternated four times | 411 to 458 ms | 283 to 302 |

Change 4 has a cost. During those INSERTs, point reads on a primary had a p99 of 4 to 6 ms before and 3 to 5 ms after, but
a p99.9 of 31 to 43 ms before and 60 to 75 ms after. The old size is `PageLimits.ON_PRIMARIES` without its factor.

Decoding integer keys without `BigInteger` looked like the cost of a covering range. It showed no gain (0.73 to 0.82 ms per
node before, 1.0 to 1.2 ms after a restart that also changed other code), so it was dropped.

## Bulk load

With the optimizing compiler, no query was more than 3.5 times slower than MariaDB, so load was the worst gap. All times here are
from virtual machines with 8 cores that ran the whole cluster.

### What the design requires

Before change 8, an autocommit INSERT of 2,000 orders took 156 to 162 ms, against MariaDB's 26 to 31 ms.

| Part | ms | Required? |
|---|---|---|
| PREPARE: to a remote primary, and from it to a quorum | 80 | Yes. This alone is 2.6 to 3 times MariaDB's time |
| A separate round trip to execute | 40 | No; see change 8 |
| Parsing, executing, logging and applying | 36 to 42 | Partly. With `--link-rtt 0ms`, three runs in a new cluster took 39 to 99 ms |

Ten INSERTs per transaction share one PREPARE, and take half the time. INSERTs of 10,000 rows take 40% of the time, although their
2,500 rows per shard need two pages and so a fourth round trip.

A warm cluster loading on eight connections used 80 to 137 µs of CPU per row for five copies, and MariaDB 23 to 25 µs for one (13 µs on one
connection). A new cluster used about twice as much, because 23 JVMs each compile the same code. Its profile before changes 6 and 7,
from one run on a busy 32-core machine:

| Share | Where |
|---|---|
| 51% | Node event loops. A third of that was `TreeMap` insertion and removal, for recent versions and intents |
| 17% | Garbage collection on nodes: each version lives 7 s, so all are promoted. Full collections took up to 320 ms |
| 17% | JIT compilation |
| 7% | Log writes, fsync and RocksDB flushes |
| 4% | Parsing and planning in the router |

I expected the lock table to matter. Its own methods had under 1%, since only primaries lock.

The history limit is 128 MiB per 7 s and shard with the default heap. An order counts about 700 bytes (two keys, and their copy in the
PREPARE record), which allows about 26,000 rows/s per shard. It was not the limit in the one case that I tested:
400,000 orders into one shard took 10.1 and 11.5 s with the default heap, and 10.2 and 11.1 s with `-Xmx4g`.

### Changes

Change 5 is a bug fix. Admission control gave each batch of ready connections 10 ms, and a large INSERT takes longer than that to
parse. Eight loading clients therefore looked like overload, and both loads of 1,000,000 orders aborted with error 9002. A batch
now always admits eight statements, and no later load was refused.

Changes 6 and 7 were timed on 1,000,000 orders and eight connections, with a new cluster for each run, alternated three times.

| # | Change | Seconds | CPU seconds |
|---|---|---|---|
| | Before | 29.1, 30.3, 29.8 | 198, 210, 211 |
| 6 | Index an intent's keys only when a request searches. A replica's PREPAREs are usually resolved before any does | 27.5, 29.0, 28.3 | 185, 188, 186 |
| 7 | With 6: recent versions in sorted leaves of 32 keys. Consecutive keys reuse their leaf, and eviction searches no tree | 27.6, 25.3, 26.5 | 179, 164, 169 |

Each saves about a tenth of the CPU. Neither helps one connection, which waits for round trips: 82 s before, 81 s after on the same
machine. Their effect on point reads under load was not measured. A leaf is freed only when empty, so a history with one key left in
each leaf uses about 350 bytes per key more than it accounts for.

### Change 8: execute and prepare with one request

[The commit protocol](commit-protocol.md#executing-and-preparing-in-one-request) has the design. These are medians of three runs at 100,000
orders, on different machines and with other changes between the builds. "10 INSERTs per COMMIT" does not use the new path, and so is the control.

| Load | Before: seconds, times MariaDB's | After | Of which round trips |
|---|---|---|---|
| 2,000 per INSERT | 8.10, 9.0 | 5.81, 5.5 | 4.0 s |
| 10,000 per INSERT | 2.75, 2.9 | 2.21, 2.2 | 0.8 s |
| 8 connections | 1.67, 4.8 | 1.11, 3.6 | 0.6 s |
| 10 INSERTs per COMMIT | 3.71, 3.7 | 3.93, 3.6 | 2.4 s |

An INSERT of 2,000 orders now takes 116 ms: 80 in round trips and 36 of ours, against MariaDB's 21 in all. In a profile on a busy machine
the router had about 17 ms of that, spread over parsing, converting and encoding with no method above 9%.

### Not built

- **Indexing recent versions only on the first read** would spare the copies that serve none, but that read, or a failover, would
  index 7 s of writes at once.
- **Sharing the PREPARE record's bytes with its versions** would double the history limit for wide rows.

### Mistakes in measuring

- The script subtracted the cluster's idle CPU, measured while the JVMs were still compiling, and reported negative CPU. It now
  subtracts nothing.
- A TLS connection took 40 ms on both servers. With `--ssl-ca` in place of `--ssl` it takes 10 to 12 ms, so most of that was the client.
- A direct `ByteBuffer` in `RocksCursor` gained nothing: 260 to 280 ns per row either way.

## Remaining gaps

- **Bulk load**, as above.
- **Scans on remote primaries** are still 10 times slower than on local replicas. Running several pages per request,
  yielding between them, would remove the round trips without longer stalls.
- **Scans cost 0.8 to 2 µs of CPU per row**, 3 to 5 times MariaDB's. For COUNT(*), RocksDB had 38% of a node's samples
  and the JVM's native code, mostly JNI array calls, 18%; compiled Java had 26%. Copying short keys and values through one
  buffer took a bare scan from 245 to 192 ns per row (a direct buffer: 221; no value at all: 148). Its effect on whole queries was not
  isolated. The next step is a cursor that returns many rows per JNI call, which needs native code.
- The router does not fetch the next pages while it sorts the current ones.
