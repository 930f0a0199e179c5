# Statement statistics

## Problem

An operator could not alert on query latency or find a slow statement: the routers only counted statements and errors.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| What is timed | From the end of parsing to the last packet, so held replies and lock waits count. A statement whose client disconnects counts as failed, because a client timeout is the usual end of a slow one | Timing to the end of execution hides the holds of a failover. Time in the socket's queue is still not seen |
| Histogram labels | `replica`, `primary`, `commit`, `other`, whose normal latencies differ by round trips between sites | One series per digest has no bound |
| Where digests live | One table per event loop, merged on request, so the hot path shares no cache line | One concurrent table would make all loops write the counters of the same point read |
| A full table | Evicts the least recently run digest, at 1,000 per loop | With MySQL's overflow row, one large migration hides every later statement |
| Digest text | Lexed once per cached template; every literal becomes `?`, and lists collapse | The statement cache's shape keeps some literals, such as those of DDL, which can be passwords |
| Slow log | The digest, in the router's log, at most 5 lines a second per loop | Full text would put users' values into logs. Without a limit, a site loss logs every write from an event loop |
| Default `long_query_time` | 1 s | MySQL's 10 s is twice the staleness bound |
| Testing the alert rules | `promtool test rules` on synthetic series: no rule fires on healthy values, and each fires on its fault | A Prometheus server beside real faults would take over five minutes for the `for` clauses. So the test does not show that a real fault moves the metric |

conda-forge's `prometheus` has no `promtool`, and installing Debian's starts a service, so `.ci/install` only unpacks it.

## Not built

Digests and the process list are per router. There is no view of lock waits with their blockers or of hot keys, and the status page shows none of this.
