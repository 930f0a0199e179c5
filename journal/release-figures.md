# Commit ce5edcc5 against release b02c3719

One 32-core AMD EPYC virtual machine, 256 shards on six nodes, 40 ms between sites, no TLS. The commits ran alternately, three times each. Cells are in run order.
The host withheld 285, 31 and 23 CPU seconds from the runs of b02c3719, and 60, 7 and 10 from those of ce5edcc5. No answer was wrong.

## The mix at 100,000 reads/s

`IDLE_SECONDS=2 benchmarks/measure-mix 256 --read-rate 100000 --warmup 33s --duration 12s`, with the generator of ce5edcc5 for both. No request was refused or failed.

| Measure | b02c3719 | ce5edcc5 | Goal |
|---|---|---|---|
| Reads per CPU second | 7,229; 7,129; 7,197 | 9,260; 10,449; 11,269 | 2.75 times: missed, 1.45 by the medians |
| Server cores | 13.8; 14.0; 13.9 | 10.8; 9.6; 8.9 | |
| Point read p50, ms | 0.50; 0.54; 0.52 | 3.4; 2.7; 2.5 | Five times worse |
| Point read p99, ms | 12.2; 15.9; 16.1 | 14.5; 7.8; 7.1 | 10: met in two runs |
| Read-only transaction p99, ms | 53; 60; 58 | 44; 23; 21 | 25: met in two runs |
| Token read p99, ms | 13; 17; 16 | 29; 19; 18 | Worse |
| Read after own write p99, ms | 10.8; 13.6; 12.9 | 14.1; 7.7; 6.8 | 25: met |
| Single-shard write p50, ms | 84; 85; 85 | 97; 94; 93 | At most 10% more: 10 to 15% |
| Single-shard write p99, ms | 108; 118; 111 | 146; 112; 110 | At most 10% more: met in two runs |
| Cross-shard write p99, ms | 301; 303; 293 | 338; 297; 311 | |
| Staleness p99, ms | 83; 88; 90 | 84; 72; 71 | 80: met in two runs |
| Idle cores, 2 s after the start | 2.3; 1.7; 1.8 | 1.5; 1.2; 1.7 | 0.5: missed |

## A site kill

`IDLE_SECONDS=2 benchmarks/measure-mix 256 --read-rate 100000 --warmup 25s --duration 32s --scenario site-kill --fault-duration 12s`. Each commit used its own generator.

| Measure | b02c3719 | ce5edcc5 | Goal |
|---|---|---|---|
| Time until every shard saved a write, s | 1.73; 1.50; 1.72 | 1.33; 1.30; 1.27 | 1.5: met |
| Time until the lost site's clients moved, s | Not reported | 0.17; 0.18; 0.18 | 2: met |
| Reads refused or failed in the surviving sites | 0 | 0 | 0: met |
| Their p99 without a token in the worst second, ms | 1,155; 1,081; 1,114 | 436; 252; 457 | 25: missed |
| The same in the median second, ms | 101; 55; 60 | 18; 19; 20 | 25: met in 10 of the 12 seconds of each run |
| Their slowest read, ms | Not reported | 705; 504; 741 | 2,000: met |
| After the site's return, the worst second's p99, ms | 255; 330; 146 | 68; 36; 48 | 25: missed |
| The same in the median second, ms | 144; 116; 97 | 21; 23; 35 | 25: met in two runs |

## Higher rates

These are single runs of slightly earlier commits with [mixed collector options](pause-times.md), 30 s of warmup and 25 s measured. Two runs held 200,000 reads/s and 12,500 writes/s with no error,
at 15,479 and 15,625 reads per CPU second (13 cores), a point read p99 of 13.9 and 14.5 ms, and a read-only transaction p99 of 36 and 37 ms. Four earlier runs of 12 s at that rate had point read p99s of 28 to 101 ms.
250,000 reads/s were [last measured](capacity.md) at a p99 of 259 ms, and 400,000 do not fit on this machine. An export beside the mix is in [export-start.md](export-start.md).
