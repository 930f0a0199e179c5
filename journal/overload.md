# Admission control in the router

The first design limited the time of each batch. It kept the goodput, but refusals took 10 s, and we concluded that only the clients could
fix that. That was wrong. This entry has the second design first, and the first one below it.

## Where the backlog was

We recorded the CPU time of every thread per second, profiled a site's core and the client, and logged the router's batches in windows of 100 ms.
One core per site, 3 shards, 11,000 reads/s rising to 44,000, the scenario's default connections. The cores' speed changed by a factor of two
within minutes, so single runs rank only large differences.

| Question | Finding |
|---|---|
| Did the router refuse? | Not once, while 158,263 requests timed out. Its batches took 15 to 40 ms, and the sign of overload was 50 ms |
| Why so short? | A pool has one request per connection in flight. The router sees at most the pool's size, and the rest waits in the client |
| Which pools? | Point reads and read-only transactions, sized for 40 and 160 ms. The larger pools of writes and token reads kept up, and took the CPU |
| Was the client saturated? | Not at 44,000 reads/s: 2.4 to 3.9 of its 5 cores. At 58,000 it used 4.3. Exceptions' stack traces were under 2% of its samples. G1's pauses did count as latency, so scenarios now use ZGC |
| What does a refusal cost? | As much as a cached answer, 29 µs per command with 60% in the kernel. Code that only errors run is under 1% of the core, so we did not pre-encode the packet |
| What does shedding save? | The nodes went from 35 to 40% of the core to 24%, with nearly all writes refused. A refused transaction saves 2 of its 5 round trips |

So the router can keep pace with twice the capacity, but only just. And a pool's backlog drains only while responses are much faster than the pool is
sized for. The target must therefore be a few milliseconds, well below any level that is a safe sign of overload.

## The design

`QueueDelayLimit` refuses a request that may have queued for longer than a limit: the previous batch plus the elapsed part of this one. Cache hits and
one late request in 16 still pass. The limit starts at 2 ms, halves while long batches persist and otherwise rises, and overload ends at 20 ms.

| Step, each on top of those above | Goodput, reads/s | Writes/s | Client timeouts | Refusal p99 | Read p99, 2 s after the drop |
|---|---|---|---|---|---|
| The first design, 44,000 reads/s for 20 s | 33,868 | 2,753 | 158,263 | No refusal | 8.7 s |
| Start after 0.5 s of batches over 10 ms; a fixed limit of 10 ms | 32,066 | 1,321 | 0 | 385 ms | 55 ms |
| A fixed limit of 3 ms, on a router that had shed before | 29,556 | 761 | 0 | 79 ms | 18 ms |
| The same at 58,000 reads/s | 34,643 | 735 | 0 | 465 ms | 13 ms |

The other parts keep so strict a limit from doing harm:

| Problem | How we knew | Fix | Effect |
|---|---|---|---|
| A fixed limit never lets go | Forced on, 3 ms refused 5 to 28% of the uncached requests at 22,000 to 26,000 reads/s, which the cluster could serve | The limit rises by 1 ms per quiet window | Not enough by itself: see the next row |
| Near its capacity a loop has long batches whatever it refuses, because the nodes preempt it | A virtual machine that can serve 21,000 reads/s refused at every step from 18,000, and its goodput fell to 15,600. It refused 25,229 requests at a steady 16,000 | Overload ends quickly at a request rate that was served before. The 0.5 s onset needs a surge; steady load gets 2 s | The same machine: no error up to 21,700 reads/s, and 23,000 or more at every higher step. The two changes were not measured separately |
| After one exit, a router cycled: 2 s of backlog, a short overload, another exit | Per-site timelines, with a p99 of 300 to 1,100 ms in each cycle | For 10 s after an overload the onset stays 0.5 s, and the served rate is not learned | No cycle in one run of 60 s; refusal p99 289 ms against 668 |
| sysbench saturates a loop exactly as an exhausted pool does, and stops at its first error | Its batches take 10 to 90 ms with 256 to 2,000 threads. With 1,000 it got 9002 while the first design's 50 ms rule was still there | `OpenLoopDetector` needs commands from connections that were idle for 100 ms. Other clients queue as in a recovery | No refusal with 256, 1,000 or 2,000 threads, on other cores or on the router's |
| A lost site's clients are a surge too, and arrive before the loss is confirmed | By reading the code: confirmation takes 1.4 s | A silent site counts as a recovery at once, and a burst of logins postpones the onset. A new primary or a remote copy's restart counts for 15 s | No read refused after a kill or a partition at 13,000 reads/s |

A saturated loop cannot see a surge in its own throughput. It sees it in the commands from idle connections, which rose from 90 to 300 per window.

### What to shed

These options were switched every 4 s inside one overload, because whole runs differed more than the options. Medians of 6 to 12 seconds each; a
backlog or a cold cache carries over from the previous option, so the latencies are rough.

| Option | Offered | Reads/s | Writes/s | Point read p99 | Kept |
|---|---|---|---|---|---|
| One limit for all | 50,000 | 28,800 | 550 | 116 ms | Yes |
| Also refuse a transaction whose first read is cached | 50,000 | 25,600 | 390 | 118 ms | No: fewer reads and no faster |
| That, but never refuse a single read | 50,000 | 38,500 | 350 | 475 ms | No: the backlog grows |
| Four times the limit for single reads, and one late one in 4 | 50,000 | 36,300 | 470 | 198 ms | No: latency is the scarce thing |
| One limit for all | 48,000 | 33,800 | 730 | 66 ms | Yes |
| Refuse all writes | 48,000 | 40,800 | 50 | 102 ms | No: it starves writes |
| Refuse all but cache hits | 48,000 | 35,700 | 100 | 32 ms | No: the same, although it would score best in the scenario |
| Twice the limit for writes | 48,000 | 25,300 | 390 | 128 ms | No gain seen; it followed the previous row's cold cache |

Lowering the nodes' priority, so that the router gets more of the shared core, changed little: the nodes took 39% by default, 37% at nice 5 and 35%
with `SCHED_BATCH`, and the point read p99 was 117, 112 and 212 ms. We did not try to bound the requests in flight to nodes, since the queue was not there.

### Both designs, alternately

One virtual machine, commit `ff98984` with and without the patch below, 54,000 reads/s for 60 s. Its capacity was 27,000 with the second design. With the first it was
26,000, apart from one passing step at 38,000. [first-release-faults.md](first-release-faults.md#overload) has three more runs of the second design.

| Design | Goodput, reads/s | Writes/s | Client timeouts | Refusals, and their p99 | Read p99, 2 s after the drop |
|---|---|---|---|---|---|
| Second | 32,944 | 702 | 0 | 1,153,423; 672 ms | 25 ms |
| First | 41,551 | 3,381 | 532,254 | None | 7.9 s |
| Second | 38,465 | 1,346 | 0 | 861,430; 700 ms | 23 ms |
| First | 54,054 | 3,379 | 0 | None | 33 ms |
| Second | 35,916 | 1,097 | 0 | 992,547; 303 ms | 59 ms |
| First | 35,209 | 3,378 | 852,847 | None | 8.7 s |

The fourth run passed every criterion without refusing anything: the machine was fast, and reads waited for 2 to 6 s. So this is a real trade-off. Long batches are so
much cheaper that a saturated cluster serves 1.3 to 2 times its capacity, and shedding gives some of that up, writes above all. We chose bounded latency and a prompt
error over a throughput that ends in timeouts two times in three.

A load that rises in steps of 4,000 reads/s shows less of that cost. In one later run of each on the same machine, the first design had a point read p99 of 2.4 s at
46,000 reads/s and 6.3 s at 50,000, and timeouts at 54,000. The second refused nothing up to 30,000, answered 43,900 of 46,000 and nearly all of 50,000, and kept the
p99 of its answers at 24 to 119 ms. So the capacity that sets "twice" depends on the minute in which it is measured.

### The share of writes

Shedding saved only 42 to 90% of the writes that the cluster could serve, while reads exceeded its capacity, because the cache answers late reads. Late writes are now admitted
in the ratio of the request rate at saturation to the present one. At most one per 16 late requests passes, so a load of only writes is shed as before. In `OpenLoopAdmissionTest`
that keeps over 90% of the write rate at twice the load. The smoothed peak rate gave 82%, since it lags behind a surge. It has not been measured on a cluster.

### What is left

- **The first seconds.** The 0.5 s onset, the new connections' prepared statements and the compilation of the refusal path leave a backlog of 0.2 to 2 s, and the
  router has only 10 to 20% to spare for draining it. In the three worst runs, routers also relaxed or left the limit while that backlog stood, and one run began to shed
  only after more than a second. A router cannot see a backlog while its batches are short. We did not separate a slow client from a served rate that was learned too high.
- **The cache decays** under the hardest shedding, from about 63% of point reads to 43%, since few misses refill it and its list of changes falls behind the cut.
  Choosing the newest cut that the cache can answer might recover that. It was not tried.
- **An overload soon after a start** is far above twice capacity: 44,000 reads/s on a cluster that was still compiling, and had no idle time at
  11,000, gave 15,959 reads/s and a refusal p99 of 3.3 s.

## The first design

`alternatives/batch-time-admission.patch` restores it. Its budgets for a recovery remain, and now also apply to closed-loop clients.

### The problem

Nodes refused reads that had queued, but a router had no limit. Its event loop is the first thing to saturate, since it
answers most point reads from its cache. The queue is then in the sockets, where the router cannot see it. With
one core per site and 30,000 reads/s offered to a cluster that was still compiling, 403,669 requests in 30 s ended in the
client's 10 s timeout and none was refused.

### The signal

A request waits in its socket for about as long as the loop takes over one batch of ready connections. The first
statement of a batch queues a task, which runs when the batch ends, so the measurement needs no timer and costs one task
per batch. The policy is CoDel's: a queue is overload only if it has not drained for some time.

### Options tried

One core per site, 3 shards, 40,000 reads/s offered against a capacity of about 20,000. One run each, on noisy machines.

| Option | Goodput, reads/s | Client timeouts |
|---|---|---|
| Refuse every new statement after 10 ms of a batch | 6,722 | 65,867 in 25 s |
| Also answer cache hits, and admit for at least a quarter of a batch | 20,558 | 0 in 60 s |
| The same with a budget of 50 ms and a burst of 2 s | 35,492, on a faster machine | 0 in 60 s |
| The same with 100 ms | 25,841, on a machine saturated at 8,000 beforehand | 299,640 in 60 s |
| No admission control | 26,326 | 750,565 in 60 s; read p99 still 9.3 s, 2 s after the load dropped |

The first option collapsed. We had assumed that a refusal is cheap. It costs a `read`, a `write` and waking the client,
which is nearly all that a cached read costs. With an answer costing c and a refusal r, refusing the whole excess at twice
capacity leaves a goodput of (c − 2r) / (c − r) of capacity, so 90% needs r ≤ c / 11. Refusing a cache hit gains nothing,
and the wall-clock budget shrank further whenever the nodes or the compiler took the core. The two corrections were made
together and not measured separately. The first row also ran on an earlier build.

A 10 ms budget then refused reads for up to 27 s after a site loss at peak, and its goodput was below that of no admission
control, because long batches are cheaper per request. With 100 ms, answers took longer than the clients' connections are
sized for. The machines differed too much for these runs to rank 50 and 100 ms, and 50 ms was never run through a site loss.

The price is a different mix under overload. At 10 ms, writes, uncached reads and transactions are refused more often than cached
point reads. About 970 writes/s were saved of 2,500 offered, where the capacity is 1,250.

### Wrong guesses

- **Refusing at `BEGIN`** would save two round trips per refused transaction. But a client that pipelines `BEGIN` with its
  statements would run them under autocommit. The first statement is refused instead, and the transaction stays open.
- **500 ms as the longest burst** refused 2,919 requests in a slow-disk run and 4,522 in a token run, at loads well
  below capacity. It is now 2 s, and one long pause counts for at most a quarter of that.
- **The node's read queue** took a stall of the process for a standing queue, and refused 24 reads during a large UPDATE.
  A gap of 100 ms between slices now restarts its burst allowance.

### A second round, on a faster build

60,000 reads/s offered for 20 or 30 s. The machines' saturated throughput was 50,000 to 58,000 when they were quiet.

| Budget, least share of a batch | Steal time | Goodput, reads/s | Client timeouts | Clients' backlog |
|---|---|---|---|---|
| 50 ms, a quarter | 1% | 57,718 | 1,592 | Grew to 9 s and stayed |
| 10 ms, an eighth | 4% | 46,494 | 0 | Grew to 7 s, then fell |
| The same, and short batches no longer reset the burst | 8% | 33,163 | 0 | Grew to 5 s, then fell |
| 25 ms, a quarter (chosen) | 25% | 5,037 | 936,463 | Over the 10 s timeout |
| No admission control | 16% | 8,088 | 1,251,162 | Over the 10 s timeout |

The last two ran at several times their machine's capacity, and rank nothing. The chosen values lie between the first and the third row;
that is a judgement, not a measured optimum. Two faults were clear, though. One short batch reset the 2 s burst, so shedding began up to 14 s
late. And overload ended as soon as shedding had made the batches short; it now ends after 500 ms without a refusal.

We kept 50 ms as the sign of overload. A closed-loop client with 1,000 connections per thread would cause batches of about 20 ms, and must not get errors.

[Site loss at peak](site-loss-at-peak.md) says why admission control queues during a recovery.
