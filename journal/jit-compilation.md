# The JIT compiler and site loss

## The problem

With one core per site and 11,000 reads/s, a site loss refused 7,000 to 38,000 reads, and some runs were saturated before
their fault. CPU time per thread and second, from `/proc/PID/task/*/schedstat`, showed two things.

- **Nothing was warm after the 100 s warmup.** With default options a router's compiler threads need about 30 s of CPU, and each
  node's about 15 s. One site has a router and five nodes, so that is 105 s on a core that also serves the load. On a slow
  virtual machine the router was still compiling at the fault, with a backlog of 10 s.
- **A site loss made the surviving routers compile again**, with 22% of the core for up to 15 s. C2 compiles a branch that
  it has never seen taken as a trap, which discards the method and all that inlined it. Logins, closed connections and
  retries are such branches. The load generator did the same, with more than a core in the first second.

## Options tried

Virtual machines differ by up to a factor of two, also from minute to minute. So costs were measured side by side, with other
options in each site of one run: two cores per site, 11,000 or 14,000 reads/s, the last 100 s of 200.

| Option | Compiler's work | Event loops' CPU once warm: router, nodes | At peak, one core per site |
|---|---|---|---|
| Default | 30 s per router | | See above |
| No traps (`PerMethodTrapLimit=0`, `PerBytecodeTrapLimit=0`) | As default | +9%, +4% | The router compiles for 3 s after the loss |
| `MaxInlineLevel=5` | A fifth less | +11%, +5% | Backlog of 3 s |
| No traps, `InlineSmallCode=1000` | A third less | +9%, +5% | |
| No traps and less inlining (`FreqInlineSize=100`, `InlineSmallCode=1000`, `MaxInlineLevel=6`) | A third of the default | +11%, +6% | The router is warm after 40 s |
| Less inlining on nodes | A third of the default | Not measured alone | Their loops use 45% of the core instead of 52%, after 60 s of load |
| C1 only on nodes | Almost none | Nodes +30% or more | The best latency, with 10 to 30% of the core idle |
| Compiler threads at nice 19 in all processes | | | Worse: code stays in its slow profiling tier, and the core never has idle time to finish |
| ZGC in the load generator | | | Worse p99 on its two cores |

Routers get both no traps and less inlining, since the two together cost little more than either. Nodes get only less inlining: their
compilers ran at nice 10 during these measurements, and we expected loops over rows to need traps. C1 alone would slow every
scan and export for as long as the process runs.

The price is about a tenth of a warm router's CPU. We pay it because capacity is planned for the minute after a site loss, and
that is when the default options take the most. Only routers with at most 8 cores pay it: on 32 cores at 180,000 reads/s, side by side,
it was 14% (38% of user time), and sysbench gave 33,000 to 36,300 reads per CPU second against 36,600 to 39,800. `CELLGATE_JAVA_OPTIONS` can restore the defaults:

```sh
-XX:PerMethodTrapLimit=100 -XX:PerBytecodeTrapLimit=4 -XX:FreqInlineSize=325 -XX:InlineSmallCode=2500 -XX:MaxInlineLevel=15
```

## Nodes without traps: tried and reverted

`-Xlog:jit+compilation,deoptimization` showed that in the 2 s after a site loss a follower discarded 16 optimized methods and the new primary 33: Netty's read and
flush paths, the consensus poll and the apply loop. A closed connection and an election are branches that they had never taken. That looked like a clear cause, and removing it gained nothing.
With one core per site and 8,000 reads/s, the worst second's p99 after a site loss was 1,065, 606 and 489 ms without traps, and 500, 479 and 257 ms with them. With two cores
it was 48 against 54 ms. We suppose that larger code, which is slower to run and to compile, costs more than the few deoptimizations.

Other costs, side by side on 5 cores each, one run: exports ran at the same 62 to 71 MB/s. Seven scans of 100,000 rows took 0 to 25% longer, median 8%, but
MariaDB's times on the same two sets of cores differed by as much. Three alternating runs then put a full join at 1.24 to 1.38 times MariaDB's time, against 0.82 to 1.13 with traps,
and a filter at 1.23 to 1.55 against 1.07 to 1.13. A count and a grouping were unchanged.

C2 also turns unused exception handlers into traps, whatever the trap limit. `-XX:-ProfileExceptionHandlers` took the load generator from 393 deoptimizations after the
loss to 24, and routers have it too.

## The optimizing compiler's priority

With one core per site, the router's loop had 11 to 15% of the core after a site loss, and was runnable but waiting for 82 to 91% of the time. The five nodes'
compilers had 26 to 39%. Linux shares a core per thread, and the router is one thread among up to 18.

Site a killed at 11,000 reads/s, each variant once on each of three virtual machines. The p99 is that of the survivors' reads without a token.

| Variant | Worst second's p99, ms | Median second's | Writes resume, s |
|---|---|---|---|
| Normal priority | 1,942, 1,835, 1,769 | 561, 191, 104 | 2.4, 2.6, 2.5 |
| C2 at nice 8 with `SCHED_BATCH`, from the start | 1,147, 668, 778 | 39, 77, 114 | 1.6, 2.0, 1.9 |
| C2 at nice 19 and C1 at 5, from the end of the warmup | 1,004, 1,188, 403 | 166, 42, 43 | 2.0, 1.8, 1.9 |

A low priority from the start failed on a slower machine: the router's compiler got 5% of the core, the code stayed slow, the core stayed saturated, and
26,066 reads timed out. So **a process lowers C2 only once that has used 2 s of CPU on a node, or 6 s on a router**. C2 takes the hottest methods first, and under
this load that point came after about a minute. The measure is CPU time and not age, because an idle process stays cold. C1 keeps its priority, since it
gets a new primary out of the interpreter, so the JVM's `CompilerThreadPriority` does not serve.

In two pairs of runs at 8,000 reads/s, nice 8 gave worst seconds of 1,499 and 2,392 ms, and nice 15 gave 1,028 and 594. The limit is priority inversion: a safepoint waits for a
starved compiler thread, and a primary's lease is 800 ms. The longest wait was 85 ms at nice 8 and 144 ms at nice 15, so we chose 13. With C1 lowered too, it had been 750 ms at nice 10.

With two cores per site and 5,000 reads/s, one run each, with the load generator's compilers changed too:

| Both compilers | Worst second's p99, ms |
|---|---|
| Normal priority | 144 |
| Nice 5 | 101 |
| Nice 5, `SCHED_BATCH` and a 10 ms slice | 70 |
| `SCHED_IDLE` | 37, and 30 in a second run |

`SCHED_IDLE` is best, because a waking loop treats that core as free. We did not take it: its weight is 3 against 1,024, so the inversion on a saturated core would outlast the
lease, and an unprivileged process cannot leave it again.

## Wrong guesses

- We expected a lower compiler priority to help, found the opposite on a saturated core, and concluded too much: it hurts before the hot code is compiled, and helps afterwards.
- A 0.5 ms scheduler slice for the event loops, with the router at nice -5, was the worst variant: 3,457 ms against 950. That run also logged every compilation.
- A regression between two builds was suspected when runs were saturated before their fault. The same build does that on a slow
  machine and not on a fast one.
