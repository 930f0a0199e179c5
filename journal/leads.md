# Leads from the testers of the fixes since 7db1afcd

Model testers left these without a reproduction. They are from reading, unless a line says "seen". [bugs/README.md](bugs/README.md#leads) has older ones.

## Differences from MySQL

- Seen: `FOUND_ROWS()` is 0 after `LIMIT n, 0`, where MySQL counts the skipped rows. It also differs after statements for which MySQL leaves it undefined, such as `INSERT ... SELECT`.
- Seen: `sql_safe_updates` accepts `(k, x) > (1, 1)`, which MySQL refuses, and refuses `NOT (id = 0)`, which MySQL runs.
- Seen: with a `read_cut` that is older than a temporary table, that table is 1146, and hides the cut's table of its name.

## Could hang or refuse

- Seen once each: a transaction without locks got 1213 after a suspended and then restarted node became primary, and another as a change of a shard key ended.
- Seen: on a nearly saturated link, a replay skipped again just before its end. Whether that repeats is unknown.
- Seen: after a failover, Flyway records a migration that was rolled back as failed, and needs `repair`.
- Seen: a loader's own `TRUNCATE` under `LOCK TABLES` ends its lock, so its next `INSERT` gets 1100.
- Seen: without a quorum, on saturated cores, `GET_LOCK` with a timeout of 1 to 3 s took up to 11.6 s.
- A command that rewrites the topology file keeps its owner, and gives it mode 600.
- `SkipPolicy` counts the primary's own durable index, of which its peers may have no report. If it is its site's only replica and is lost, two voters with gaps may not count.
- Seen: on a link of 3 Mbit/s and saturated cores, three of seven emptied replicas did not count 20 s after their start.
- W1: with two required hosts, a write needs readable replicas on two other hosts, and a new router needs three hosts. It finds only two if its site's nodes are lost and each other site has one host.
- Seen: a burst of 400 to 800 cheap reads of all shards loses 2 to 40% to 9002 after 1 s. 7db1afcd served them in 1.3 to 3 s.
- F60: a dump with `--skip-extended-insert --no-autocommit` commits once for each row.
- `RecoveryPlan` counts an uncommitted tail of a later term as a gap's source if it reaches the gap's last index ([R213](bugs/R213-shorter-log-counts-as-source-of-a-gap.md)). `force-recovery` would fail until that node is emptied.
- After a forced recovery during an upgrade, moves need `finalize-upgrade`.
- Seen: a rolling upgrade under load had four outages of 33 to 93 s while three clusters shared three cores. A shorter run alone had none.
- Seen: on saturated cores, replica reads took 9 to 14 s just after a site's restart, for three testers. `ReplicaCall` has no timeout of its own while a request is outstanding, but no read hung: with all nodes stopped, or running for 2% of the time, each of 11 reads got 9001 within 4.8 s.
- Seen: after R137's fix, 3 of 140 paced statements got 1213 on a busy machine. R58's pacing has no share per account.
- Seen: R50 also refuses statements that lock no row of the view.
- Seen: R98's reproduction still showed its bug twice on saturated cores, and passed once. Compaction is suspected.
- Seen with gaps, before the last two changes of their disk limit: below 5% free space they closed in 60 and 165 s instead of 20 s, and a node with a heap of 128 MB had 801 MB of log. One site loss stopped writes for 26 s, which six more did not repeat.
- Gaps were not run with millions of small entries, or on 256 shards with an emptied node. Queued copies reserve no disk space.
- Seen: while a site is down and one survivor has a gap, writes work, but no named cut, export or full backup can start.
- Seen: on links of 100 to 200 KB/s with entries of 1 MB, a primary that needs a lagging voter steps down repeatedly, also in a forced recovery.
- Seen: `cluster moves` names no obstacle while a learner stalls. `SKIP LOCKED` on an ordered join view that is sorted again by two tables is 1235 since R132's fix.
- F20's wait asks all replicas again for 1 s, without the retry budget.

## Fixes that no second tester has run on real processes

R96, R117, R129, R148, R172, R180, R183, R197, K4, K7, K15, K36, K41 and K44, the second fix of R189, and the triggers of R212 to R214. Most were read.
These ran without a proof that they reached their trigger: R81, R108, R149, R176, R206, R211, R218, N7 and K81.
No load has made R14 fail on 7db1afcd in more than 2 of 409 statements, and no real machine was suspended for W1.

Most new fault tests ran one to three times, not ten, and several new tests never ran without their fix.
