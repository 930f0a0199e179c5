# The connections and statements of all routers

**Problem.** To find the slowest statement or a connection's id, an operator had to ask every router and merge the lists. Only the chosen options were built, and nothing was timed.

| Question | Choice | Rejected by reasoning |
|---|---|---|
| When rows are collected | For each query, from all routers at once | Pushing them costs the mix CPU while nobody looks |
| Transport | The admin protocol, on which routers already confirm catalogs | The service of `KILL` would need its own encoding and timeouts |
| A router that does not answer | Its rows are missing, and a note names it | An error would hide the other routers during the incident for which the tables exist |
| Where the tables can be | In the outermost `FROM`, where the rows replace them before planning; elsewhere error 1235 | The planner cannot wait for other routers, and an empty table in a subquery would be a wrong answer |

A router that hangs with its connection open delays the query by the admin protocol's 20 s. Lock waits, hot keys and the status page's view of these tables are not built.
