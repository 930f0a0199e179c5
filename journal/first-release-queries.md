# The first release: queries and loads

Runs of the first release (711bf83) and of builds before it, with one replica per node and, where `bench` ran, one pool per class of request.
[docs/performance.md](../docs/performance.md) has the current figures.

Loads, ranges, joins, aggregates and large results, beside one MariaDB. [performance.md](first-release-performance.md) covers point reads
under load.

- Full scans, joins and large results take 0.6 to 1.6 times MariaDB's time with default settings, on four shards in parallel. Scans that
  aggregate or filter use 2 to 5 times its CPU.
- A short statement on one connection takes up to 0.6 ms longer, since it passes through a router.
- [Bulk load](#loads) is the largest gap. 100,000 rows take 5.5 times MariaDB's time on one connection, 2.2 times with larger
  INSERTs, and 3.6 times on eight connections. Two round trips between sites per commit alone are 3.8 times its time in the first case.

## Method

```sh
benchmarks/queries/compare.py    # everything; needs Linux and mariadb-server, and takes about an hour
benchmarks/queries/compare.py --orders 100000 --configurations default --only 'Join|Top'
```

`compare.py` starts a default local cluster (4 shards, 23 processes, 40 ms between sites) and MariaDB 10.11 with a 2 GiB buffer
pool, no binary log and no replica. It runs the `mariadb` client against each in turn, and stops if their rows differ.
`benchmarks/queries/statements.py` has the SQL. For every 100 orders there are 10 buyers, one wide row of 16 KiB, and 10 rows in
a table that lies on one shard (the hot shard).

A virtual machine with 8 AMD EPYC cores ran the client and both servers. Each size had its own machine, and machines differ, so
compare a figure only with the MariaDB figure beside it. Figures are the median and range of three runs. Each query has a
warm-up of 4 s, and each run has new, uniformly chosen keys. Clients are closed-loop, so these are service times and not latency
under load. CPU is that of all server processes, including JIT compilation and the 0.3 to 0.8 cores of the idle cluster.

The table of loads and the queries on 100,000 orders with default settings are from commit 877ae24. **The other query figures are from an earlier build,
whose routers used io_uring.** Routers use epoll, which affects the short statements most.

## Queries

Milliseconds per statement. With 16 connections, that is the elapsed time divided by all their statements. The client limits the
three "All" cases on both servers.

| Statement | 100,000 orders | MariaDB | 1,000,000 orders | MariaDB | CPU at 1,000,000 | MariaDB |
|---|---|---|---|---|---|---|
| Point read | 0.238 (0.232-0.249) | 0.126 (0.124-0.127) | 0.471 (0.409-0.481) | 0.157 (0.136-0.176) | 0.82 | 0.08 |
| 200 keys | 0.498 (0.498-0.537) | 0.717 (0.715-0.794) | 0.952 (0.876-1.05) | 1.16 (1.11-1.16) | 2.43 | 0.933 |
| Prefix, 10 rows | 0.339 (0.335-0.387) | 0.158 (0.137-0.173) | 0.518 (0.482-0.529) | 0.2 (0.193-0.204) | 0.57 | 0.11 |
| Index range, 1,000 rows | 1.82 (1.74-2.1) | 2.71 (2.33-3.14) | 4.84 (4.39-5.05) | 5.08 (4.68-7.55) | 19.1 | 4.8 |
| Covering range | 1.17 (1.09-1.21) | 0.602 (0.602-0.611) | 1.27 (1.25-1.39) | 0.677 (0.668-0.679) | 3.03 | 0.4 |
| Scatter, LIMIT 20 | 0.386 (0.334-0.415) | 0.207 (0.196-0.269) | 0.564 (0.554-0.583) | 0.3 (0.276-0.307) | 1.15 | 0.19 |
| Join, one buyer | 0.284 (0.257-0.359) | 0.141 (0.137-0.164) | 0.441 (0.432-0.483) | 0.181 (0.177-0.185) | 0.61 | 0.11 |
| Join, all rows | 43.4 (43-47.5) | 57.8 (44.3-61.1) | 532 (524-559) | 626 (527-669) | 2,010 | 610 |
| COUNT(*) | 22.7 (19.5-23.5) | 20.3 (19.9-20.5) | 218 (212-222) | 201 (142-226) | 790 | 190 |
| Filter | 29.4 (26.5-31.7) | 23 (21-25.1) | 303 (267-316) | 217 (204-273) | 1,000 | 210 |
| 3 groups | 31.6 (31.4-31.7) | 51.1 (46.5-52.8) | 340 (330-344) | 498 (443-565) | 1,400 | 490 |
| Group per buyer | 42.1 (41.1-42.8) | 27.9 (27.2-31.4) | 435 (404-447) | 298 (294-320) | 1,340 | 280 |
| Top 10 | 31.6 (30.3-33.5) | 40.7 (24.1-41.2) | 429 (410-436) | 433 (412-447) | 1,380 | 410 |
| Sort all | 95.6 (92.8-96.6) | 65 (64.3-65.6) | 1,130 (1,025-1,310) | 820 (796-856) | 2,270 | 720 |
| All rows | 112 (88.2-114) | 104 (104-117) | 1,093 (1,022-1,101) | 1,038 (972-1,183) | 1,610 | 640 |
| All rows in key order | 110 (104-111) | 114 (112-114) | 1,195 (1,108-1,232) | 1,172 (1,159-1,221) | 2,080 | 650 |
| One row of 16 KiB | 0.503 (0.484-0.519) | 0.314 (0.288-0.339) | 0.607 (0.603-0.65) | 0.265 (0.246-0.293) | 0.63 | 0.1 |
| All wide rows | 134 (106-138) | 128 (128-132) | 1,469 (1,398-1,827) | 1,311 (1,074-1,340) | 1,410 | 90 |
| Hot shard, point read, 16 connections | 0.0135 (0.013-0.0139) | 0.0101 (0.01-0.0138) | 0.0205 (0.017-0.0241) | 0.0103 (0.00992-0.0107) | 0.0456 | 0.0391 |
| Hot shard, 10 rows, 16 connections | 0.039 (0.0389-0.0393) | 0.0202 (0.0171-0.0202) | 0.0468 (0.0465-0.0474) | 0.019 (0.0181-0.0228) | 0.0944 | 0.0688 |
| Connect and read | 0.869 (0.748-0.98) | 0.842 (0.676-0.998) | 0.713 (0.684-0.738) | 0.614 (0.581-0.619) | 1.15 | 0.4 |

These read from replicas in the router's site. In a read-write transaction a scan runs on primaries, and pays a round trip
between sites for each 4,096 keys of a shard.

## Small caches and TLS

With **small caches**, each node has 4 MiB of block cache and 16 MiB of row cache, routers have no read cache, and MariaDB has an
80 MiB buffer pool, as much as one replica of each shard. The larger data set, about 300 MB, exceeds them. Both servers read through
the operating system's page cache, which held all files, so disk latency is not measured.

With **TLS**, clients use it on both servers, and cellgate's processes also use it among themselves. "Connect and read" includes
the client's side of a full handshake. Both configurations follow a restart, so the first rows include JIT compilation.

| 1,000,000 orders | Small caches | MariaDB | TLS | MariaDB |
|---|---|---|---|---|
| Point read | 0.568 (0.545-0.626) | 0.216 (0.185-0.226) | 0.964 (0.879-1.06) | 0.275 (0.256-0.315) |
| 200 keys | 0.923 (0.844-0.951) | 0.921 (0.901-1.03) | 2.31 (2.1-2.61) | 1.53 (1.5-1.54) |
| Prefix, 10 rows | 0.456 (0.426-0.47) | 0.185 (0.172-0.21) | 1.1 (0.95-1.23) | 0.356 (0.33-0.396) |
| Index range, 1,000 rows | 5.22 (5.21-5.42) | 6.78 (6-7.22) | 5.3 (5.09-5.71) | 5.92 (5.7-5.96) |
| Covering range | 1.34 (1.22-1.41) | 0.674 (0.588-0.713) | 1.81 (1.7-1.91) | 1.04 (0.953-1.08) |
| Scatter, LIMIT 20 | 0.592 (0.497-0.616) | 0.299 (0.291-0.306) | 0.984 (0.949-1.02) | 0.397 (0.379-0.464) |
| Join, one buyer | 0.483 (0.457-0.531) | 0.162 (0.16-0.194) | 0.822 (0.794-0.879) | 0.33 (0.323-0.365) |
| Join, all rows | 633 (584-716) | 661 (637-704) | 817 (727-848) | 600 (491-668) |
| COUNT(*) | 286 (280-290) | 199 (133-202) | 306 (295-318) | 171 (135-206) |
| Filter | 364 (326-365) | 268 (254-292) | 376 (339-379) | 242 (239-262) |
| 3 groups | 330 (325-394) | 451 (374-510) | 354 (353-378) | 347 (344-413) |
| Group per buyer | 386 (371-391) | 222 (211-256) | 429 (420-442) | 286 (277-301) |
| Top 10 | 403 (375-410) | 500 (455-506) | 401 (375-404) | 403 (304-417) |
| Sort all | 1,267 (1,200-1,316) | 811 (560-935) | 1,287 (1,107-1,392) | 667 (625-717) |
| All rows | 1,136 (921-1,162) | 1,068 (953-1,183) | 1,633 (1,261-1,660) | 1,563 (1,154-1,681) |
| All rows in key order | 1,183 (1,154-1,208) | 1,065 (921-1,166) | 1,208 (1,128-1,269) | 1,294 (1,266-1,318) |
| One row of 16 KiB | 0.554 (0.547-0.593) | 0.373 (0.299-0.483) | 1.1 (1.01-1.37) | 0.813 (0.7-0.851) |
| All wide rows | 1,316 (1,308-1,390) | 1,271 (1,255-1,273) | 1,837 (1,367-2,342) | 1,939 (1,622-2,117) |
| Hot shard, point read, 16 connections | 0.033 (0.0299-0.0347) | 0.011 (0.0105-0.0137) | 0.0282 (0.0232-0.0301) | 0.0143 (0.0133-0.0147) |
| Hot shard, 10 rows, 16 connections | 0.0509 (0.05-0.0514) | 0.0227 (0.0218-0.0231) | 0.0488 (0.0431-0.0491) | 0.0211 (0.0195-0.0227) |
| Connect and read | 1.14 (0.739-1.2) | 0.845 (0.632-1.02) | 12.4 (12-12.9) | 10.5 (10.4-10.5) |

| 100,000 orders | Small caches | MariaDB | TLS | MariaDB |
|---|---|---|---|---|
| Point read | 0.4 (0.392-0.479) | 0.14 (0.133-0.147) | 1.04 (0.87-1.41) | 0.3 (0.259-0.326) |
| 200 keys | 0.561 (0.54-0.695) | 0.683 (0.683-0.731) | 1.81 (1.51-2.16) | 1.12 (1.05-1.19) |
| Prefix, 10 rows | 0.382 (0.37-0.43) | 0.2 (0.199-0.208) | 1.26 (0.764-1.4) | 0.556 (0.26-0.639) |
| Index range, 1,000 rows | 2.35 (2.34-2.62) | 3.68 (2.78-3.69) | 4.69 (4.53-6.16) | 4.83 (4.65-5.07) |
| Covering range | 1.35 (1.32-1.62) | 0.693 (0.685-0.722) | 2.36 (1.89-2.78) | 1.06 (0.95-1.08) |
| Scatter, LIMIT 20 | 0.527 (0.481-0.621) | 0.244 (0.219-0.28) | 1.08 (0.999-1.19) | 0.442 (0.375-0.464) |
| Join, one buyer | 0.445 (0.381-0.456) | 0.226 (0.176-0.252) | 0.679 (0.468-0.752) | 0.245 (0.238-0.267) |
| Join, all rows | 57.7 (48.7-62.6) | 58.1 (41.3-68.8) | 66 (60.7-70.6) | 70.1 (62.6-73.8) |
| COUNT(*) | 28.6 (28.5-36.7) | 15.5 (14.3-25.8) | 30.1 (29.2-31.4) | 24.4 (16-24.6) |
| Filter | 42.9 (40.2-45.1) | 25.2 (20.4-27.9) | 33.9 (32.1-36) | 25 (19.9-26.6) |
| 3 groups | 42.4 (40.6-45.9) | 57.2 (48.9-57.9) | 36.4 (34.7-37) | 53.5 (49.2-54.1) |
| Group per buyer | 47.3 (45.6-52) | 32.6 (25.3-34.2) | 43.7 (37.1-54.3) | 32.9 (27-34) |
| Top 10 | 48.7 (39.8-49.8) | 47.7 (29.6-53.7) | 41.8 (36.3-46.6) | 43.8 (42.8-46.1) |
| Sort all | 122 (121-129) | 70.4 (53.7-75.6) | 129 (126-139) | 85.6 (78.5-86.1) |
| All rows | 123 (106-132) | 109 (108-121) | 122 (114-157) | 132 (128-143) |
| All rows in key order | 116 (116-124) | 117 (103-117) | 145 (126-148) | 129 (89.6-130) |
| One row of 16 KiB | 0.559 (0.459-0.575) | 0.293 (0.288-0.357) | 0.89 (0.676-1.16) | 0.476 (0.416-0.548) |
| All wide rows | 143 (109-155) | 154 (138-166) | 195 (152-204) | 165 (149-166) |
| Hot shard, point read, 16 connections | 0.024 (0.0222-0.0296) | 0.011 (0.00902-0.0122) | 0.0197 (0.019-0.0212) | 0.0179 (0.0161-0.0191) |
| Hot shard, 10 rows, 16 connections | 0.0688 (0.0663-0.0758) | 0.0242 (0.0238-0.0253) | 0.0825 (0.0704-0.0846) | 0.0283 (0.0263-0.0315) |
| Connect and read | 0.955 (0.812-1.12) | 0.884 (0.757-0.935) | 12.4 (12.3-12.7) | 10.6 (9.61-11) |

## Loads

Seconds to fill an empty table, for a data set of 100,000 orders, on one connection with 2,000 orders per autocommit INSERT unless stated.
Orders have one secondary index. Buyers are loaded first, into processes that have just started.

| Load | cellgate | MariaDB | CPU | MariaDB |
|---|---|---|---|---|
| Buyers, 8 connections | 0.45 (0.30-0.62) | 0.07 (0.06-0.08) | 2.5 | 0.08 |
| Orders, 2,000 per INSERT | 5.81 (5.81-6.16) | 1.06 (1.04-1.07) | 14.3 | 0.91 |
| Orders, 10,000 per INSERT | 2.21 (2.20-2.29) | 1.01 (0.95-1.02) | 4.7 | 0.88 |
| Orders, 10 INSERTs per COMMIT | 3.93 (3.87-3.98) | 1.09 (1.08-1.17) | 5.4 | 0.88 |
| Orders, 8 connections | 1.11 (1.08-1.18) | 0.31 (0.31-0.36) | 5.0 | 1.5 |
| One shard, 8 connections | 0.19 (0.16-0.19) | 0.08 (0.06-0.08) | 0.34 | 0.20 |
| Wide rows, 8 connections | 0.51 (0.42-0.57) | 0.27 (0.20-0.32) | 1.9 | 0.28 |

With 1,000,000 orders, one run on 8 cores of a busy 32-core machine at commit f09b85e took 65.8 s against MariaDB's 13.5 s, 26.0 against
12.0 s with 10,000 per INSERT, and 14.2 against 4.5 s on eight connections.

| Limit | Cause | Remedy |
|---|---|---|
| 80 ms per autocommit INSERT | A round trip to a remote primary, and one from it to a quorum | Larger INSERTs, or several connections |
| 40 ms more per 4,096 keys of a shard | REPLACE, IGNORE, ON DUPLICATE KEY UPDATE, explicit transactions, and INSERTs above 12,288 keys or 2 MiB per shard execute in separate round trips | Plain autocommit INSERTs of a few MiB at most |
| CPU | All five replicas apply each row, here on the same 8 cores | A deployment spreads them over its hosts |
| An eighth of a node's heap per 7 s, for all its shards | [Recent versions](../docs/architecture.md#storage) stay in memory, and bulk writes wait for it. By calculation, about 26,000 orders/s per GiB of a node's heap | A larger `-Xmx` for nodes |
| Error 9002 | A saturated router thread admits 8 statements at a time, and more only within [0.5 s](details/resilience.md#overload) | At most 8 loading connections per router thread, or retry |
