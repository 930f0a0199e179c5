# What limits the rate on 32 cores

## Problem

256 shards were overloaded at 250,000 reads/s with six nodes and with twelve. The suspects were a node's one event loop and the generator's pools.

## CPU by thread

Commit 51223360 on a quiet 32-core machine, 100,000 buyers, 250,000 reads/s offered from the first second, 25 s of warmup and 10 s measured.
One run each of `THREAD_CPU=1 benchmarks/measure-mix`. Cells are cores, with the busiest thread in parentheses. No answer was wrong.

| Nodes, threads per router | Reads/s answered | Point read p50 | Router loops | Node loops | Generator loops | Loops waiting for a core |
|---|---|---|---|---|---|---|
| 6, 4; the host withheld 341 CPU seconds | 20,176 | Timeout | 8.8 (0.76) | 4.3 (0.75) | 6.4 | 5.7 |
| 6, 7; it withheld 68 | 245,998 | 7.1 s | 11.7 (0.61) | 4.9 (0.85) | 7.9 | 10.3 |
| 9, 4 | 249,890 | 7.0 s | 10.1 (0.86) | 5.5 (0.68) | 7.9 | 6.1 |
| 9, 7 | 215,726 | 9.6 s | 11.1 (0.57) | 6.1 (0.73) | 7.2 | 12.9 |
| 12, 4 | 192,343 | 9.8 s | 9.7 (0.82) | 6.3 (0.56) | 7.1 | 8.6 |
| 12, 7 | 239,309 | 9.2 s | 10.9 (0.53) | 6.6 (0.60) | 7.1 | 14.0 |

The guess that more loops would help was wrong. Apart from the first row, servers and generator use 26 to 28 cores, and further threads only wait longer for one.
Half of the routers' time and 64% of the generator's is in the kernel. By the CPU of their collector threads, routers are paused for about 4% of the time
and nodes for 1 to 2%, so those pauses are within the p99.

## Changes

- **The warmup's rate rises.** The latencies above are a backlog in the generator's pools. In the third row it was there when the measurement began and
  the cluster then nearly kept pace, so it probably arose while the code was uncompiled. The measured period is unchanged. `--warmup 0s` still shows a cold start.
- **`cluster up` sizes itself** above 32 shards (`LocalSizing`). It keeps six nodes and four threads per router on 32 cores, and scales that ratio. No larger machine was measured.
- **The generator has three threads per site at this rate**, not five. It is unchanged up to 48,000 requests/s per site.

## Fewer threads win

I first gave 32 cores nine nodes and five threads per router (b1ddc3d0). That was wrong: it costs two more cores. Six nodes are 51223360.
The same load with a rising warmup of 33 s, one run per row, in this order. The host withheld CPU in every run, so the latencies rank little. No answer was wrong.

| Generator threads per site | Nodes | Server cores | Point read p50, p99, ms | Generator, µs per read | Its threads' wait, cores | Withheld, CPU seconds |
|---|---|---|---|---|---|---|
| 5 | 6 | 14.7 | Timeouts | | 4.3 | 421 |
| 5 | 9 | 18.4 | 1,901; 3,801 | 30.6 | 6.2 | 106 |
| **3** | **6** | 16.6 | 6.5; 259 | 30.6 | 0.3 | 147 |
| 3 | 9 | 18.7 | 578; 1,163 | 29.8 | 1.1 | 64 |
| 2, saturated | 6 | 15.4 | 1,884; 2,933 | 24.0 | 0.0 | 25 |
| 2, saturated | 9 | 17.6 | 3,473; 4,456 | 24.0 | 0.1 | 62 |

The rising warmup alone does not remove the backlog, as the second row shows.

## Not built

Several loops in one node process, sizing from the cores of a deployment's hosts, and a cheaper generator.
400,000 reads/s do not fit on this machine at these costs. Whether several machines carry them is not measured.
