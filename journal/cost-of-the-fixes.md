# Cost of the correctness fixes

Release 8202c94 against 952ebd4a, which has the fixes in [bugs/](bugs) up to that commit. Later fixes were not measured.
Three alternating runs of each, on one otherwise idle AMD EPYC virtual machine with 32 cores and Temurin 25. These are all the runs that were made.
Each used two new local clusters of 256 shards on six nodes, with 40 ms between sites:

```sh
IDLE_SECONDS=4 benchmarks/measure-mix 256 --read-rate 100000 --warmup 40s --duration 15s

bin/cellgate cluster up --data-dir DIR --shards 256
bin/cellgate bench --data-dir DIR --scenario site-kill --fault-duration 20s --read-rate 12000 --warmup 15s --duration 45s
```

**The fixes cost about 5% of the reads per CPU second** (medians of 10,378 and 9,892; the ranges do not overlap), **and raised the p99 of read-only
transactions from 32 to 56 ms**. Point read p99, staleness and the write outage of a site loss have overlapping ranges.
No run was profiled, so the cost is not attributed to any one fix. Nothing was tuned.

## The marketplace mix

Values are in the order of the runs. No request was refused or failed, and no answer was wrong.

| Measure | 8202c94 | 952ebd4a |
|---|---|---|
| Reads per CPU second | 10,378; 10,408; 10,374 | 9,892; 9,672; 10,271 |
| Server cores | 9.62; 9.62; 9.65 | 10.10; 10.31; 9.74 |
| Point read p99, ms | 10.6; 9.3; 9.6 | 11.0; 10.3; 9.4 |
| Read-only transaction p50, ms | 9.9; 9.9; 10.0 | 11.8; 12.6; 11.5 |
| Read-only transaction p99, ms | 41.7; 31.0; 32.1 | 56.1; 56.1; 52.7 |
| Token read p99, ms | 18.6; 12.6; 13.5 | 14.2; 14.1; 13.2 |
| Single-shard write p99, ms | 119; 108; 108 | 109; 109; 107 |
| Cross-shard write p99, ms | 328; 311; 328 | 319; 307; 336 |
| Staleness p99, ms | 99; 93; 93 | 96; 97; 92 |
| Shard reads from the router's cache, % | 49.5; 50.0; 49.7 | 48.3; 48.1; 48.3 |
| Start, s | 5; 6; 5 | 6; 6; 5 |
| Idle cores, 4 to 6 s after the start | 1.55; 1.34; 1.72 | 1.38; 1.52; 1.28 |
| Idle memory, MiB | 2,077; 2,079; 2,087 | 2,105; 2,113; 2,101 |

## A site loss

No read in the surviving sites and no request after the site's return was refused or failed, and no answer was wrong.

| Measure | Goal | 8202c94 | 952ebd4a |
|---|---|---|---|
| Until every shard saved a write, s | 3 | 1.31; 1.41; 1.33 | 1.26; 1.31; 1.32 |
| Oldest sampled transaction in doubt, ms | 3,500 | 126; 932; 429 | 1,005; 1,025; 579 |
| Surviving sites' read p99 in the worst second, ms | 10, missed | 864; 868; 901 | 852; 823; 868 |
| Seconds of 20 with that p99 above 10 ms | 0, missed | 2; 2; 2 | 2; 2; 3 |
| Slowest token read, ms | The write outage | 50; 41; 93 | 63; 51; 62 |
| Replica lag from 10 s after the loss, ms | About 200 | 100; 100; 100 | 100; 100; 101 |
| Read p99 in the worst second after the return, ms | 10, missed in three runs | 10.5; 21.5; 9.3 | 7.8; 7.1; 10.1 |

## Earlier runs of the mix at 100,000 reads/s

These ran on other machines, so they do not compare with the runs above.

| Commit, shards | Buyers | Reads per CPU second | Point read p99, ms | Staleness p99, ms |
|---|---|---|---|---|
| 711bf83, 4 | 1,300,000 | 12,178; 11,323; 11,152 | 6.9; 5.9; 6.0 | 139; 138; 151 |
| 8202c94, 256 | 1,300,000 | 9,065; 8,752; 9,640 | 30.7; 61.4; 19.5 | 106; 102; 101 |

The README of 8202c94 gave the following, which is the best of three runs of 2a7459c at each size. In the other two the host withheld CPU and most reads timed out;
[shared-nodes.md](shared-nodes.md) has them. Another machine gave 7,800 reads per CPU second and a p99 of 30 ms at 256 shards.

| Shards | Start | Server cores | Reads per CPU second | p99: point read, read-only transaction | Staleness p99 | Memory |
|---|---|---|---|---|---|---|
| 4 | 3 s | 8.5 | 11,800 | 8.3 ms, 36 ms | 96 ms | 5.5 GiB |
| 256 | 5 s | 9.8 | 10,300 | 11.4 ms, 39 ms | 96 ms | 6.5 GiB |

Idle, those 256 shards used 0.9 cores and 2.1 GiB.
