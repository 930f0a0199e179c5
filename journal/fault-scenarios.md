# Measuring the fault scenarios

## Limiting the CPU

Each site is pinned to its own cores, so that a site loss removes a third of them; a shared quota would hand the lost
site's CPU to the survivors. Restarted processes must be pinned too, which `BASH_ENV` does with no change to the product.

| Setup | Result |
|---|---|
| One core per site, 45 s warmup | 2.4 cores busy at 3,000 reads/s. About 1.2 were compiler threads of the 18 JVMs. The warmup is now 100 s |
| Compiler threads at nice 10 or 19, or C1 only, at 5,000 reads/s | Median per-second p99 of 15.0, 18.6 and 14.3 ms, against 13.4 by default. Not kept |
| `SCHED_IDLE` spinners, so that no virtual CPU halts | 11.9 ms at 8,000 reads/s on two cores per site, within the 7 to 26 ms of other runs. Not kept |
| Two cores per site at 25,000 reads/s | The client's two cores saturate first, and all sites' latencies move together |

No setup met a p99 of 10 ms in every second even without a fault, so there are two: one core per site for a real peak, and
two at a moderate rate for latency. The second now runs at 80% of the survivors' capacity at a p99 of 10 ms, and its run without a fault met that limit. `ResilienceScenarioTest` checks the same limits in simulated time, without noise.

## Errors in the measurement

- A partition seemed to stall reads for 700 to 1,000 ms. After the scenario first sent a no-op fault request, the spike was
  about 90 ms: probably 18 JVMs were loading the fault code at once. The rate also differed between those two runs.
- The client sized its carrier threads from the base rate, so an overload run measured the client.
- A verdict passed when its reference latency was infinite.

## Runs that were saturated before their fault

Some peak runs were saturated before their fault, and we suspected a regression. The cause was the [JIT compiler](jit-compilation.md)
on a slow host. One virtual machine answered 50,000 reads/s, and half an hour later, at 25% steal time, was saturated at 11,000. So each
machine now measures its own capacity with `benchmarks/measure-capacity` before its runs, and each run reports its steal time.

## Each defence switched off

`alternatives/defences-off.patch` adds the switches. Two cores per site and 4,000 reads/s, except for admission.

| Defence | Scenario | Off | On |
|---|---|---|---|
| Holding the site cut back (off: 200 ms) | `site-kill` | Worst second's p99 877 ms | 122 ms |
| The 3.5 s limit on that | `quorum-loss` | The first error was a transaction's cut being too old; other shards' p99 17.5 ms, none refused | 6.9 ms |
| Lag detection | `replica-lag` | 429 reads waiting; point read p99.9 352 ms | 11; 69 ms |
| Hedging | `replica-pause` | Point read p99 45 ms, p99.9 92 ms | 28 and 82 ms |
| Admission control | `overload` | 750,565 timeouts | 0 |
| The transfer gate | `rolling-restart` | 2 writes rolled back | 0 |

The second and fourth bite only weakly: nodes tell routers their floor, and routers prefer the copy with the shorter queue.

The later defences, with one core per site, 16,000 reads/s and site b killed. One run each:

| Defence | Off | On |
|---|---|---|
| Accepting many connections per pass | 7,275 logins timed out, and the probe's write took 31 s | None; 3.0 s |
| Queueing during a recovery | 44,724 reads refused or failed, on another machine with 9% steal time | 0 |
| The JIT options | Median per-second p99 of 3.8 s, but writes resumed in 1.7 s | 1.2 s; 3.0 s |

Simulated time gives the same evidence without noise. Each of these switches fails a test of `ResilienceScenarioTest`. Two of the tests
were added because no test failed.

| Switch | Test that fails |
|---|---|
| `hold-back`, `failover-notice` | `noReadWaitsThroughASiteLossAndWritesResume` |
| `hold-back-limit` | `shardWithoutAQuorumStopsHoldingTheSiteCutBack` (added) |
| `lag-detection` | `laggingOnlyCopyOfASiteHoldsNoReadBack` (added) |
| `hedging` | `readsAvoidAPausedReplicaWithinASecond` |
| `transfer-gate` | `drainingASiteRollsBackNoTransaction` |

`primary-slices` switched off did no harm; [site loss at peak](site-loss-at-peak.md#the-new-primarys-slices-switched-off) has the runs.

The hot row has no switch: its defence, passing locks on at append, is the commit protocol. Waiting reads have none
either, as they hold no thread by construction. The token scenario did find a cost: 10,000 waiting reads each ran a timer
every 200 ms. A read that a copy holds now backs off to one check a second.

## Two later findings

**`quorum-loss` did not always leave a transaction in doubt.** Four runs on one machine had none for longer than 2.1 s, against 63 s in a run elsewhere. The routers only
delayed each RESOLVE by 2 s, and then sent it. By our reading, only a transaction whose PREPARE is in flight at the kill stays in doubt, which is a matter of chance. The
scenario reports this as a miss. The routers now delay those RESOLVEs for the whole outage, with every limit unchanged. Four runs then had transactions in doubt for 60 to 62 s,
which confirms that reading, and no read of another shard was refused.
A model that had not written the change judged it as strict: the verdicts are the same, and more transactions stay in doubt. A run in which none prepares
in the 600 ms before the kill still reports a miss.

**`token-wait` misses 10 ms partly because of the router's collector.** In one run that router had three young collections of 41 to 51 ms in 20 s, and the other routers
had 5 to 9 ms. Each waiting read lives for 4 s, so the likely cause is copying 10,000 of them. The other sites share the rest: in another run, the median per-second p99 of point reads
was 8.5 ms in that site and 6 ms in the others.
