# TPC-H beside MySQL 8.4

The question was whether the merged planner answers all 22 queries as MySQL does, and how far its speed is from one MySQL on the same cores.
[Earlier runs](query-planner.md#tpc-h) were on a busy machine, or did not finish. Nothing was tuned for this one.

## Method

```sh
benchmarks/compare-tpch 0.1 1 16 4
```

- Scale factor 0.1 (600,000 line items), with the rows and queries of `io.trino.tpch`. This is not an audited TPC-H result.
- Both servers get primary keys, an index on each foreign key column, and `ANALYZE TABLE`. There are no foreign key constraints.
- cellgate has 16 shards, four nodes per site, and no delay between sites. MySQL 8.4.2 has an 8 GB buffer pool.
- One connection runs each query on both servers in turn: once to warm up, and once timed. Both times, the sorted rows must be equal as text.
- An otherwise idle AMD EPYC virtual machine with 32 cores runs both. MySQL uses one core for a query, and cellgate several.
- The command ran three times on the merged tree, alternating with the unmerged patch on 8202c94, each time with new servers.

## Results

All rows were equal in every query that ran.

| Build | Geometric mean of MySQL's time over ours, by run |
|---|---|
| Merged | 0.76, 0.68, 0.66 |
| Unmerged patch | No result (the limit of 110 s for a run ended it after query 17), 0.67, 0.63 |

So cellgate takes about 1.5 times as long as MySQL, and no cost of the merge shows. The sums of the 22 times were 7.0, 6.5, 7.3 s, against MySQL's 9.6, 7.5, 7.6 s.
Query 15 flatters both figures: without it, the geometric mean of the ratios below is 0.62.

| Query | Merged: median ms (worst) | MySQL: median ms (worst) | MySQL / cellgate |
|---|---|---|---|
| 1 | 753 (882) | 1,322 (1,519) | 1.76 |
| 2 | 168 (185) | 17 (26) | 0.10 |
| 3 | 301 (323) | 171 (171) | 0.57 |
| 4 | 120 (123) | 71 (103) | 0.59 |
| 5 | 360 (424) | 155 (168) | 0.43 |
| 6 | 236 (243) | 174 (187) | 0.74 |
| 7 | 180 (207) | 106 (120) | 0.59 |
| 8 | 1,288 (1,293) | 416 (468) | 0.32 |
| 9 | 947 (1,273) | 305 (444) | 0.32 |
| 10 | 225 (255) | 139 (191) | 0.62 |
| 11 | 80 (90) | 31 (33) | 0.39 |
| 12 | 252 (268) | 280 (339) | 1.11 |
| 13 | 360 (389) | 417 (648) | 1.16 |
| 14 | 241 (252) | 204 (305) | 0.85 |
| 15 | 448 (463) | 3,345 (4,227) | 7.47 |
| 16 | 86 (91) | 54 (57) | 0.63 |
| 17 | 19 (19) | 36 (54) | 1.89 |
| 18 | 372 (402) | 249 (263) | 0.67 |
| 19 | 29 (31) | 29 (30) | 1.00 |
| 20 | 59 (87) | 29 (46) | 0.49 |
| 21 | 193 (215) | 252 (264) | 1.31 |
| 22 | 128 (141) | 33 (34) | 0.26 |

## Open

- Scale factor 1 was not timed.
- At scale factor 0.01, on 16 shards and an overloaded machine, query 9 once took 40 s, with the right rows. On two other clusters, 42 executions took 0.1 to 0.9 s.
  The slow plan was not captured. Those clusters chose different join orders for the same rows, and a second `ANALYZE TABLE` changed the plan again,
  so the statistics are the suspect. Every plan seen has a cross join of `part` and `supplier`.
