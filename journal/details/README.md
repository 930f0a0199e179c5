# Mechanisms and edge cases

The manual had grown to 51,600 words, mostly by one sentence for each fixed bug, and newcomers could not find the few rules that they need. It now covers what an application or operator acts on.
These notes keep the mechanisms, internal budgets and edge cases that it left out. They describe commit 0e93d8e7, and the manual takes precedence where they differ.

- [Reads, writes, storage and threads](architecture.md)
- [Replication](replication.md)
- [Freshness, locks and the checks of each promise](consistency.md)
- [Faults, overload and scenarios](resilience.md)
- [Sessions](sessions.md)
- [Queries and writes](sql.md)
- [Types, conversions and the differential test](sql-types-and-functions.md)
- [Schemas and constraints](sql-schema.md)
- [Exports and named cuts](export.md)
- [Placement, sizing and disks](deployment.md)
- [Rare cases of recovery](site-loss-runbook.md)
- [Health checks, faults and draining](monitoring.md)
- [The load generator](benchmark.md)
- [The history checker](verify.md)
- [The simulator](simulation.md)

Past runs are in [earlier-figures.md](../earlier-figures.md), and the full notes of past releases in [earlier-releases.md](../earlier-releases.md).
