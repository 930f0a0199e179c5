# The router's roofline: cache, client I/O and pacing

**Problem.** At 400,000 reads/s on 20 cores, routers may use about 30 µs per read. They use 43 to 46 at 100,000 reads/s.
Three designs were open: no cache, an own io_uring loop, and another pacing interval. **None closes the gap, so none was built, and the goal is missed.**

## Cache and pacing

`benchmarks/compare-routers 256 100000` on a quiet 32-core AMD EPYC machine: 100,000 buyers, four loops per router, 30 s of warmup and a window of 12 s.
Three variants ran at once, and moved to the next site in each of three runs. Zipf keys ran on 51223360, and uniform keys on be24b550, the next commit.
Cells are µs of event loop CPU per read, writes included, in run order. No answer was wrong.

| Keys | Variant | Router | The site's nodes | Sum |
|---|---|---|---|---|
| Zipf | Default | 46.1; 46.3; 45.8 | 33.3; 32.0; 30.7 | 79.4; 78.3; 76.5 |
| Zipf | No cache | 44.2; 42.5; 42.6 | 33.7; 35.6; 34.7 | 77.9; 78.1; 77.3 |
| Zipf | Router paced at 0.5 ms | 53.0; 54.2; 53.5 | 32.8; 32.9; 33.9 | 85.8; 87.1; 87.4 |
| Uniform | Default | 42.5; 43.5; 45.2 | 30.3; 30.8; 31.2 | 72.8; 74.3; 76.4 |
| Uniform | No cache | 42.6; 44.4; 42.5 | 32.9; 34.9; 35.7 | 75.5; 79.3; 78.2 |
| Uniform | Router paced at 2 ms | 37.2; 38.8; 40.0 | 29.6; 29.6; 29.7 | 66.8; 68.4; 69.7 |

- **The cache stays.** The sum is equal with Zipf keys, and 2 to 6% lower with uniform ones. It takes about 3 µs per read off the nodes' loops, which were the busier ones.
  This data set is small: one with few hits was not measured.
- **The interval stays at 1 ms.** Half of it costs 8 to 14% more. Twice as much saves 8 to 9%, but with only one site at 2 ms the point read p99 of all three was already 8.5 to 9.1 ms.
- The differences imply 60 to 85 µs for each pass of a loop, or 7 to 10 µs per read at this rate. Fewer loops or shared node connections can save only that part.
  The other 33 to 39 µs would be 13 to 16 cores at 400,000 reads/s. This is an extrapolation.
- **Pacing does not explain the tail of read-only transactions.** Their p99 was 49 to 53 ms in the Zipf runs, and 28 to 36 ms in the uniform runs, which had the longer intervals.
  That fits the waits for [rows in doubt](router-cpu.md#decisions).

## The client hop

A prototype that answers a prepared point read with a constant row: one loop paced at 1 ms on one core, 342 loopback connections, and a client that busy-polls on another core.
A shared Xeon virtual machine with Linux 7.3; three alternating runs of 1.5 s. Cells are µs of CPU per read. The host withheld CPU in every run, so latency is left out.

| Loop | 15,000 reads/s | 40,000 reads/s |
|---|---|---|
| Netty, epoll | 11.5 to 12.4 | 9.5 to 11.1 |
| Netty, io_uring | 11.7, 12.1 and 32.3 | 9.4 to 9.7 |
| Foreign function API, epoll | 9.8 to 11.3 | 8.1 to 8.2 |
| Foreign function API, io_uring with multishot receive, a buffer ring, `DEFER_TASKRUN` and batched sends | 9.9 to 10.5 | 7.7 to 8.5 |

**Netty stays.** By the medians an own loop saves 1.5 to 2.1 µs per request, and io_uring saves nothing over epoll: the gain comes from leaving Netty's pipeline.
That loop would need its own TLS, back pressure and fallback.

## Profile

async-profiler on one router loop of the Xeon machine, at 12,000 reads/s of the mix with 88% cache hits: 33 µs per read, 9,251 samples, one run.

| Part | Share |
|---|---|
| Socket sends. Over half is the loopback receive path, which runs in the sender | 30% |
| Socket receives | 9% |
| The pause and `epoll_pwait2` | 9% |
| From a decoded command to its request or cache hit; the cache lookup is 3% | 22% |
| From a node's frame to the encoded response | 18% |
| The rest, mostly Netty and framing | 12% |

No Java method has over 2.5% by itself, and no allocation site over 10% of the bytes. Text statements, such as those around a transaction, take 7%.
A point read that bypasses the session, execution and call layers could remove only a part of the 40% in the two Java rows. It was not built.
Reports are already decoded once per process, on the control loop, which used 0.03 to 0.05 cores.
