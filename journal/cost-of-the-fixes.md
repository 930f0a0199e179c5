# Cost of the correctness fixes

Release 8202c94 against f43a3da2, which has the fixes in [bugs/](bugs) up to that commit. Later fixes, all from F126 on, were not measured.
Three alternating runs of each, on one otherwise idle AMD EPYC virtual machine with 32 cores and Temurin 25. These are all the runs of that commit.
Each used two new local clusters of 256 shards on six nodes, with 40 ms between sites:

```sh
IDLE_SECONDS=4 benchmarks/measure-mix 256 --read-rate 100000 --warmup 40s --duration 15s

bin/cellgate cluster up --data-dir DIR --shards 256
bin/cellgate bench --data-dir DIR --scenario site-kill --fault-duration 20s --read-rate 12000 --warmup 15s --duration 45s
```

**The fixes cost about 3% of the reads per CPU second** (medians of 9,691 and 9,444; 2 to 9% in the three pairs, and the ranges overlap), **and raised the p99 of read-only
transactions from 36 to 62 ms**. Point read p99, staleness and the write outage of a site loss have overlapping ranges.
In the first pair the virtual CPUs waited 28 and 63 s for the host, and 3 to 6 s in the other runs. No run was profiled, so the cost is not attributed to any one fix. Nothing was tuned.

## The marketplace mix

Values are in the order of the runs. No request was refused or failed, and no answer was wrong.

| Measure | 8202c94 | f43a3da2 |
|---|---|---|
| Reads per CPU second | 9,108; 9,691; 10,345 | 8,540; 9,483; 9,444 |
| Server cores | 10.98; 10.31; 9.69 | 11.71; 10.55; 10.59 |
| Point read p99, ms | 15.2; 10.8; 9.7 | 12.7; 9.9; 10.8 |
| Read-only transaction p50, ms | 10.8; 10.1; 10.0 | 14.8; 12.8; 12.8 |
| Read-only transaction p99, ms | 57.1; 36.1; 33.5 | 62.7; 62.0; 58.1 |
| Token read p99, ms | 26.0; 15.6; 14.3 | 17.3; 13.3; 13.8 |
| Single-shard write p99, ms | 126; 110; 109 | 115; 110; 110 |
| Cross-shard write p99, ms | 328; 328; 317 | 311; 324; 324 |
| Staleness p99, ms | 97; 93; 94 | 96; 95; 96 |
| Shard reads from the router's cache, % | 49.3; 49.6; 49.4 | 47.5; 48.0; 47.7 |
| Start, s | 5; 6; 5 | 8; 6; 6 |
| Idle cores, 4 to 6 s after the start | 1.49; 1.43; 1.61 | 1.54; 1.62; 1.40 |
| Idle memory, MiB | 2,074; 2,072; 2,080 | 2,187; 2,129; 2,167 |

## A site loss

No read in the surviving sites and no request after the site's return was refused or failed, and no answer was wrong.

| Measure | Goal | 8202c94 | f43a3da2 |
|---|---|---|---|
| Until every shard saved a write, s | 3 | 1.31; 1.34; 1.32 | 1.32; 1.31; 1.31 |
| Oldest sampled transaction in doubt, ms | 3,500 | 138; 129; 1,034 | 929; 1,017; 833 |
| Surviving sites' read p99 in the worst second, ms | 10, missed | 844; 836; 897 | 852; 864; 881 |
| Seconds of 20 with that p99 above 10 ms | 0, missed | 2; 2; 2 | 2; 2; 2 |
| Slowest token read, ms | The write outage | 58; 66; 52 | 58; 61; 55 |
| Replica lag from 10 s after the loss, ms | About 200 | 111; 101; 100 | 100; 99; 100 |
| Read p99 in the worst second after the return, ms | 10, missed in two runs | 64.8; 9.0; 8.1 | 9.4; 9.2; 10.2 |

## Earlier runs of the mix at 100,000 reads/s

These ran on other machines, so they do not compare with the runs above.

| Commit, shards | Buyers | Reads per CPU second | Point read p99, ms | Staleness p99, ms |
|---|---|---|---|---|
| 711bf83, 4 | 1,300,000 | 12,178; 11,323; 11,152 | 6.9; 5.9; 6.0 | 139; 138; 151 |
| 8202c94, 256 | 1,300,000 | 9,065; 8,752; 9,640 | 30.7; 61.4; 19.5 | 106; 102; 101 |
| 8202c94, 256, alternating with the next row | 100,000 | 10,378; 10,408; 10,374 | 10.6; 9.3; 9.6 | 99; 93; 93 |
| 952ebd4a, which has part of the fixes, 256 | 100,000 | 9,892; 9,672; 10,271 | 11.0; 10.3; 9.4 | 96; 97; 92 |

The README of 8202c94 gave the following, which is the best of three runs of 2a7459c at each size. In the other two the host withheld CPU and most reads timed out;
[shared-nodes.md](shared-nodes.md) has them. Another machine gave 7,800 reads per CPU second and a p99 of 30 ms at 256 shards.

| Shards | Start | Server cores | Reads per CPU second | p99: point read, read-only transaction | Staleness p99 | Memory |
|---|---|---|---|---|---|---|
| 4 | 3 s | 8.5 | 11,800 | 8.3 ms, 36 ms | 96 ms | 5.5 GiB |
| 256 | 5 s | 9.8 | 10,300 | 11.4 ms, 39 ms | 96 ms | 6.5 GiB |

Idle, those 256 shards used 0.9 cores and 2.1 GiB.
