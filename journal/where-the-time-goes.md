# Where the time goes

`benchmarks/main_job.py` runs the main job: the mix and an export through a site kill. This is commit 9fb847cf, in three runs; cells are in run order.

**It is not the full size.** The largest machine at hand had 32 cores (AMD EPYC, virtual), shared by six nodes, three routers, the load generator and the export.
It had 256 shards, 1,000,000 buyers, 100,000 reads/s, 6,250 writes/s and 40 ms between sites, without TLS. That is a quarter of the user's traffic, and 230 MB instead of 3 TB.
The export starts at second 0, site a is killed from second 10 to 25, and the run ends at second 35. No answer was wrong.

| Phase or request | Limit, and how it was counted | Half | 90% | Last, or slowest 1% | Why the last ones were last |
|---|---|---|---|---|---|
| Export: a shard's last file, s after the start | 0.45: 0.9 MB per shard at the default 2 MB/s | 15.9; 15.9; 16.2 | 17.4; 17.4; 17.8 | 17.6; 17.7; 18.1 | Not more work: the last shard had 0.99 to 1.00 times the mean bytes. The tail is 0.3 s. No file is complete before 13.4 s |
| Site loss: every shard writes again, s | Two round trips, 0.08, after the lease has ended | Not recorded | Not recorded | 1.41; 1.36; 1.52 | Not traced |
| Point read, ms | Under 0.1: 14 to 16 µs of CPU in a prototype, and no other site | 4.0; 3.6; 3.7 | | 750; 700; 770 | The fault: the surviving sites' worst second had a p99 of 1,106, 672 and 1,475 ms |
| Read-only transaction, ms | Under 1: about six such reads | 16.9; 15.0; 16.3 | | 1,073; 922; 1,180 | The same |
| Single-shard write, ms | 40 in the primary's site and 80 elsewhere: round trips | 101; 99; 100 | | 913; 897; 913 | Writes to the lost site's primaries wait for the election |
| Cross-shard write, ms | The same, if its keys are known | 228; 217; 224 | | 1,278; 1,180; 1,368 | The same |

These are the average numbers of threads in each state, in the two surviving sites, from the kernel's scheduler statistics. Disk waits are samples of uninterruptible sleep, five a second.
Kernel time was not split, so it is an upper bound on sending. At all other times, threads waited for messages or timers.

| Processes | Seconds | Computing | In the kernel | Waiting for a core | Waiting for the disk | Busiest thread, share of a core |
|---|---|---|---|---|---|---|
| Two routers | 0 to 10 | 2.6; 2.3; 2.6 | 1.9; 1.8; 1.8 | 0.8; 0.7; 0.7 | 0 | 0.52; 0.50; 0.56 |
| Two routers | 10 to 25 | 3.9; 4.0; 4.1 | 2.6; 2.6; 2.5 | 1.5; 1.9; 1.6 | 0 | 0.87; 0.85; 0.74 |
| Four nodes | 0 to 10 | 4.3; 4.1; 4.4 | 1.9; 2.1; 1.8 | 2.6; 2.4; 2.5 | 2.0; 1.2; 1.4 | 0.75; 0.73; 0.76 |
| Four nodes | 10 to 25 | 4.4; 4.5; 4.5 | 1.2; 1.2; 1.2 | 2.6; 2.7; 2.7 | 0.5; 0.7; 0.6 | 0.81; 0.81; 0.83 |

## What stands in the way

- **Reads: machines are busy.** During the loss, the busiest router and node threads average 74 to 87% of a core, and runnable threads also wait for one. Servers spend 137 to 140 µs of CPU per read, writes included, where the prototypes suggest about 45.
  [Earlier measurements](reads-in-a-failover.md#what-slow-reads-waited-for) trace the first two seconds to the moved clients' logins.
- **The export mostly waits.** Three quarters of its time pass before the first file. A node writes a cut's checkpoints [one at a time](export-start.md), which was not timed apart here. That time does not grow like the copy, which takes 98 minutes at 3 TB.

Nothing was optimized after this measurement, since the round was for bugs.

## What the fixes since 7db1afcd cost

The same runs alternated with three of 7db1afcd. In the release's second run the load generator ran out of file descriptors, and gave no report. The host withheld 98 CPU seconds from its first run, and 4 to 12 from the others.

| Measure | 7db1afcd | 9fb847cf |
|---|---|---|
| Reads per CPU second | 7,602; 7,585 | 7,131; 7,287; 7,152 |
| Routers' computing threads during the loss | 3.5; 3.4 | 3.9; 4.0; 4.1 |
| Point read p50, ms | 3.7; 3.6 | 4.0; 3.6; 3.7 |
| Single-shard write p50, ms | 100; 99 | 101; 99; 100 |
| Every shard writes again, s | 1.52; 1.45 | 1.41; 1.36; 1.52 |
| Surviving sites' reads refused or failed | 0; 0 | 0; 0; 0 |
| Their p99 in the median second of the loss, ms | 92; 97 | 98; 58; 631 |
| Their slowest read, ms | 2,048; 1,196 | 1,729; 1,114; 3,604 |
| The export's last file, s | 17.1; 18.8; 18.2 | 17.6; 17.7; 18.1 |

The fixes cost about 6% of the reads per CPU second, mostly in routers during the loss. Which fix that is was not traced. The last run's tail was worse than any of the release's.
