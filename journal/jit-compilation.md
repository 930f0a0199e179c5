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
compilers ran at nice 10 during these measurements, and loops over rows need traps to drop their range checks. C1 alone would slow every
scan and export for as long as the process runs.

The price is about a tenth of a warm router's CPU. We pay it because capacity is planned for the minute after a site loss, and
that is when the default options take the most. Only routers with at most 8 cores pay it: on 32 cores at 180,000 reads/s, side by side,
it was 14% (38% of user time), and sysbench gave 33,000 to 36,300 reads per CPU second against 36,600 to 39,800. `CELLGATE_JAVA_OPTIONS` can restore the defaults:

```sh
-XX:PerMethodTrapLimit=100 -XX:PerBytecodeTrapLimit=4 -XX:FreqInlineSize=325 -XX:InlineSmallCode=2500 -XX:MaxInlineLevel=15
```

## Wrong guesses

- We expected a lower compiler priority to help, and it does the opposite on a saturated core.
- A regression between two builds was suspected when runs were saturated before their fault. The same build does that on a slow
  machine and not on a fast one.
