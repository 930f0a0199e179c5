# B7: A rolling restart on saturated hosts refuses reads and writes

Verdict: breaks no promise.

Found by a model, in [the runs at peak load](../site-loss-at-peak.md), and tried again by a model on real processes of 3400b777. A rolling restart promises to lose no write. The README says that it needs spare CPU.

Six nodes and three routers with 8 shards were pinned to 2 cores of a machine whose 32 cores had a load average of 90 to 145. One site after another was drained, stopped, started and undrained, with no pause.
Closed-loop clients in all sites ran reads, transactions, DDL, long snapshots and exports. A checker with 29 kinds of anomaly read their history, and reported each kind when it was planted in the first run's.

| | Run 1 | Run 2, beside 16 busy loops |
|---|---|---|
| Sites restarted; duration | 4; 186 s | 3; 233 s |
| Wrong answers, lost writes, failed exports | 0 | 0 |
| Reads; of those, 9001 at the default staleness bound | 27,461; 10 | 21,281; 13 |
| Acknowledged appends; longest time without one of several rows | 890; 4.1 s | 751; 5.1 s |
| Longest time between commits of one client's UPDATE of all shards | 28.8 s, with three attempts that got 1213 | 21.3 s |
| Transactions rolled back because a primary failed, moved or was missing | 10 | 34 |
| Primaries that stepped down with no quorum | 1 | 9 |
| Failed logins outside the restarted site, with a timeout of 3 s | 1 | 4 |

So the refusals remain, and nothing was changed: starting JVMs take CPU that the others need. The load was about 150 operations/s, so the earlier run at 16,000 reads/s was not repeated.
