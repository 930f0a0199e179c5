# Cost of the fixes since 7db1afcd

Release 7db1afcd against fef2f8b9, which has the fixes in [bugs/](bugs) up to R204, and [gaps in the log](log-only-voters.md). They ran alternately, three times each, on an otherwise idle AMD EPYC virtual machine with 32 cores,
with 256 shards on six nodes, 40 ms between sites and no TLS. Each commit used its own load generator. Cells are in run order, and no answer was wrong.

**The fixes cost 8% of the reads per CPU second by the medians** (5%, 8% and 0% in the three pairs, and the ranges overlap). No run was profiled, and nothing was tuned.
[where-the-time-goes.md](where-the-time-goes.md#what-the-fixes-since-7db1afcd-cost) has an earlier commit, and [release-figures.md](release-figures.md) the release before.

## The mix at 100,000 reads/s

`IDLE_SECONDS=2 benchmarks/measure-mix 256 --read-rate 100000 --warmup 33s --duration 12s`. No request was refused or failed.

| Measure | 7db1afcd | fef2f8b9 |
|---|---|---|
| CPU seconds that the host withheld | 7.2; 1.1; 1.4 | 1.4; 0.7; 0.8 |
| Reads per CPU second | 10,266; 11,250; 11,244 | 9,793; 10,356; 11,219 |
| Point read p50, ms | 2.62; 2.50; 2.53 | 2.74; 2.66; 2.50 |
| Point read p99, ms | 10.6; 7.1; 7.1 | 8.1; 7.3; 7.0 |
| Read-only transaction p99, ms | 27.5; 20.9; 21.1 | 23.4; 21.6; 20.9 |
| Token read p99, ms | 23.6; 19.2; 18.3 | 19.5; 18.3; 17.4 |
| Single-shard write p99, ms | 120; 111; 113 | 116; 112; 108 |
| Cross-shard write p99, ms | 344; 303; 311 | 326; 346; 301 |
| Staleness p99, ms | 80; 73; 67 | 76; 73; 70 |

## A site kill

The same with `--warmup 25s --duration 32s --scenario site-kill --fault-duration 12s`. No read in the surviving sites, and no request after the site's return, was refused or failed.

| Measure | 7db1afcd | fef2f8b9 |
|---|---|---|
| CPU seconds that the host withheld | 7.0; 3.2; 8.5 | 4.6; 2.2; 0.6 |
| Reads per CPU second | 8,665; 9,348; 7,573 | 8,593; 8,686; 9,188 |
| Until every shard saved a write, s | 1.23; 1.34; 1.35 | 1.40; 1.26; 1.41 |
| Until the lost site's clients moved, s | 0.18; 0.18; 0.24 | 0.18; 0.19; 0.19 |
| Surviving sites' read p99 in the worst second, ms | 457; 274; 705 | 528; 457; 367 |
| The same in the median second, ms | 30.1; 20.0; 96.8 | 24.6; 25.0; 20.9 |
| Seconds of 12 with that p99 above 25 ms | 9; 3; 12 | 5; 5; 3 |
| Their slowest read, ms | 741; 510; 1,012 | 881; 692; 664 |
| Their p99 in the worst second after the return, ms | 54; 34; 144 | 50; 34; 47 |
| Staleness p99, ms | 164; 136; 171 | 185; 190; 202 |

Staleness is the only measure whose ranges do not overlap.

An earlier batch on another machine compared 4145a5c1, which has no gaps. Reads per CPU second were 8,918; 8,861; 9,088 for the release and 8,199; 8,544; 8,653 for that commit.
The worst second's p99 was 377; 295; 291 ms and 524; 383; 401 ms, and staleness p99 was 145; 126; 123 ms and 183; 162; 141 ms. So the release may be better in a site loss than the table shows.

Three pairs of `benchmarks/main_job.py` on 4145a5c1 gave only three reports, because the load generator [ran out of open files](bugs/R183-bench-without-descriptors.md). With an export beside the site kill,
the release served 6,881 and 7,303 reads per CPU second, with a worst second of 905 and 692 ms. That commit served 7,205, with 1,319 ms.
