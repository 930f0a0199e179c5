# C18: Primaries are lost with no fault under CPU starvation

Verdict: open; it breaks no promise. Tests: `CpuStarvationScenarioTest.starvationOfAllNodesMovesNoPrimary` and `siteLossOnStarvedNodesStopsWritesForAtMost30Seconds` (expected to fail)

Found by a model, at [a load average of 240](../node-collector.md), and reproduced by a model on real processes of 3400b777. Only availability suffered.

The cluster, clients and checker were those of [B7](B7-rolling-restart-on-saturated-hosts.md): nine processes with 8 shards on 2 cores. Busy loops shared those cores for three periods of about 40 s.

| | Run 1 | Run 2 |
|---|---|---|
| Busy loops in each period | 16, 48, 96 | 96, 96, 160 |
| Operations; acknowledged appends | 8,392; 284 | 8,772; 290 |
| Wrong answers, lost writes, process exits, failed exports | 0 | 0 |
| Primaries that stepped down with no quorum | 58 | 176 |
| Errors 9001; 9003; 9004 | 220; 78; 0 | 846; 273; 12 |
| Longest time without an acknowledged append of several rows | 10.5 s | **42.9 s and 44.7 s**, each about one period |
| The same for one client's UPDATE of all shards | 59.9 s | 47.2 s |
| That UPDATE's first commit after the last period | 1.8 s | 0.5 s |

**Cause.** A primary steps down after 1.2 s without a quorum's answer. Beside 96 loops a thread gets about 2% of a core, and peers cannot tell that from a pause.

**Why nothing was changed.** The bound of 30 s is for the loss of one site. Here all three lack CPU, and the cluster recovers by itself when that ends. Longer timeouts would slow every real failover.

**Failed attempt.** The test pauses all six nodes for 1 to 1.5 s at a time during 20 s, which causes four elections on three shards. With 5 s instead of 1.2 s for the quorum's answer, one election remained, and `FailoverTest` and `SiteLinkScenarioTest` passed.
It was not kept: it is no cure, and a primary that is cut off with its site's router would accept commits that it cannot finish for four times as long.

**Beside a site loss.** In the second test, at least one of three shards acknowledges no write for 30 s; with pauses of 10 to 15 ms it passes. [`verify` on six shared cores](X-verify-default-rate-overloads-256-shards.md) showed such outages, with thousands of elections. That it had this cause alone is not shown.

**Overload by requests.** In [the runs on 256 shards](../overload-recovery.md), no primary lost its quorum in a burst of twice the capacity, a pause of the routers or a site kill. Wide locking statements at 40 times the capacity [still depose primaries](R170-late-wide-batch-is-not-paced.md).

Not run again: 1,024 shards, the bulk load that deposed primaries on 256 shards, whose cause is still not isolated, and Shenandoah, which nodes no longer use.
