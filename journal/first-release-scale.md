# The first release: 256 shards on 76 machines

Runs of the first release (711bf83) and of builds before it, with one replica per node and, where `bench` ran, one pool per class of request.
[docs/performance.md](../docs/performance.md) has the current figures.

256 shards of 5 replicas, each its own process, with 60 million buyers and 60 million listings, and TLS. In one run of 15 minutes with two
site losses at full load, no answer was wrong, no write was lost, and the surviving sites refused no read.

| Goal | Measured | Met |
|---|---|---|
| 400,000 reads/s and 25,000 writes/s for 10 minutes, during an export | 397,463 reads/s and 25,033 writes/s. One of 27 clients timed out for 3 minutes, while its router's host was slowed | nearly |
| Read p99 of 10 ms | 38 ms for point reads of clients on their router's host, where a bare TCP echo's p99 was 46 ms; 9.5 s with that one client | no |
| Staleness p99 of 300 ms | 222 ms | yes |
| 100 busy server cores | 142 | no |
| Every shard accepts writes within 3 s of a site loss | All 85 new primaries within 1.4 s; the surviving sites' slowest single-shard write took 2.3 s | yes |
| The surviving sites refuse no read | No refusal and no timeout. The lost site's clients queued for up to 9.2 s | yes |
| 1,000,000 reads/s | 566,000 without an error, and at most 680,000 | no |

## Method

| | |
|---|---|
| Build | Commit `ff98984`, and on shards 0 and 1 also `71d2cb2`, which changes only the recovery of transactions over more than two shards. [Deployed](../docs/deployment.md) with the defaults and `"router_threads": 4` |
| Hosts | 76 AMD EPYC virtual machines with 542 cores, the faster of 84. Their speed differs by a factor of 2 |
| Sites `sa`, `sb` | Each has 13 hosts of 8 cores with 33 nodes each, and 8 or 9 such hosts with a router and a `bench` client that uses it. The client with the most frequent key has its own host, and two routers on 4 cores each |
| Site `sc`, which is lost | 11 node hosts, and 9 routers on 4 cores each. Their 9 clients send 35% of the load from hosts that have no added delay to any site, so they can move |
| Network | 40 ms between sites. Every packet passes through a single-threaded tunnel on each host, so a round trip **inside** a site takes 2 ms or more |
| Noise | The hypervisor withheld 16 cores at full load |
| Keys | Each client has its own keys, so a key is normally read through one router. Behind a load balancer, fewer reads would hit the cache |

On client `$i`, with its own router as its site's only one in `topology.json` ([details](details/benchmark.md#several-client-machines)):

```sh
CELLGATE_JAVA_OPTIONS='-XX:+UseZGC -XX:+AlwaysPreTouch -Xms2500m -Xmx2500m' cellgate bench --config topology.json \
  --buyers 60000000 --skip-load --client-count 27 --client-index $i --site $site --start-at $time --read-rate 400000 \
  --rate-file rate --router-latency 20ms --warmup 150s --duration 915s --output client-$i.json
cellgate bench merge client-*.json --from 75s --to 675s
```

In the first 70 s, `sc`'s two trackers were saturated on their 4 cores, and 946,000 requests of their clients timed out. Except during
the outages, those two clients then ran at half their rate and eleven others 10% faster. The ten minutes start after that change.

## Ten minutes at full load

| Class | Answered per second | p50 ms | p99 ms | Refused | Timed out |
|---|---|---|---|---|---|
| Point read | 253,243 | 6.9 | 9,503 | 0 | 1,298,116 |
| Read-only transaction | 32,601 | 25 | 5,734 | 0 | 139,009 |
| Token read | 40,031 | 11 | 62 | 0 | 0 |
| Single-shard write | 24,280 | 95 | 169 | 0 | 0 |
| Cross-shard write | 754 | 232 | 438 | 0 | 0 |

Every timeout belongs to one client of `sc`, between 360 and 540 s. The hypervisor withheld up to 1.5 of the 4 cores of its router's host, and
a TCP echo to that host had a p99 of 900 ms. Each client had one router, so its load could not move. The other 26 clients' point read p99 was 75 ms.

Routers answered 50% of shard reads from their cache and the rest from a replica in their site. No shard changed its primary.
An export of 60 million rows ran at 10 MB/s until the last 5 s. The last 75 s also had the lagging replica and a second export.

| Read from the hosts' kernels | 37 node hosts | 28 router hosts |
|---|---|---|
| Cores in cellgate servers | 100 | 42 |
| Cores in `bench` | | 31, and 20 on other hosts |
| Cores in all, with the tunnels and the kernel | 177 of 296 | 110 of 180 |
| Packets sent per second | 587,000 | 867,000 |
| Memory in use | 379 GiB; 287 MiB private per node | 88 GiB with the clients; 1.1 GiB private per router |
| Disk | 212 GiB | |

The hypervisor's own count includes its work for each machine. It gave 96 to 99% CPU for the five busiest, all 4-core router hosts. Its
medians, over these 76 machines and 16 unrelated ones, were 80% CPU and 20% memory.

## Where the latency comes from

Each router's host also timed a 100-byte TCP echo to four node hosts of its site, 50 times a second each.

| Clients on their router's host | Point read p50, p99 in ms | Echo p50, p99 in ms |
|---|---|---|
| All 17, at 400,000 reads/s | 4.4, 38 | 5.3, 46 |
| The best of them | 2.0, 17 | 3.9, 19 |
| The best at 40,000 reads/s | 2.0, 5.6 | 1.5, 5.1 |

Under load a read's p99 roughly follows that of one bare round trip, host by host, so this network cannot show 10 ms at the full rate. A router's
collector adds pauses of 7 ms, 0.6% of the time. Dedicated hosts on a direct network have not been measured.

## The limit on the read rate

Each step lasted 15 s, with the lagging replica. Writes rose in proportion. The two busiest clients and those of `sc` had upper limits.

| Rate of the unlimited clients | Reads/s answered | Timed out in 12 s | Point read p50, p99 in ms: all | The 16 unlimited clients |
|---|---|---|---|---|
| 40,000 | 39,892 | 0 | 3.0, 17 | 2.5, 21 |
| 500,000 | 479,092 | 0 | 7.5, 725 | 4.0, 44 |
| 600,000 | 565,551 | 0 | 11, 5,800 | 4.8, 50 |
| 700,000 | 619,606 | 165,292 | 16, infinite | 6.8, 1,655 |
| 850,000 | 679,653 | 390,842 | 24, infinite | 12, 3,424 |
| 1,000,000 | 655,117 | 97,272, before the rate fell | 176, infinite | 165, 6,226 |

The p99 is above 10 ms at every rate. **The bottleneck is the routers' hosts.** Those with remote clients stop at about 55,000 packets/s, the limit of
their tunnel on 4 cores. Those shared with a client stop at about 30,000 reads/s, with 6.4 of 8 cores busy. The nodes rose only from 100 to 118 cores.

## A lagging replica, a site loss and its return

![Requests and latency through two site losses at 256 shards and 400,000 reads/s](scale-site-loss.svg)

The only replica of a shard in site `sa` lags by 20 s throughout. At 30 s and at 104 s of the plot, all of `sc` is silently partitioned from the other sites
and from its clients. They notice after 2 s, and move to 16 routers of the other sites.

| At 400,000 reads/s | 24 s outage | 16 s outage |
|---|---|---|
| Last of 85 new primaries | 1.4 s | 1.4 s |
| Reads refused by the surviving sites | 0 | 0 |
| Reads that timed out, of any client | 0 | 0 |
| The surviving sites' clients: point read p99 | 70 ms | 77 ms |
| Their slowest single-shard write; none failed | 2.3 s | 2.2 s |
| Their slowest cross-shard write, and those rolled back | 2.5 s, 39 | 3.5 s, 43 |
| Their staleness p99, maximum | 1.6 s, 1.9 s | 1.6 s, 2.0 s |
| The lost site's clients: requests that failed, one per connection | 9,088 | 9,088 |
| Their longest wait, the return included | 9.2 s | 5.3 s |
| The clients return | 10 s after the site | With the site |
| Reads refused by the returning site | 0 | 2,345, in its first 2 s |
| Wrong answers, lost writes | 0, 0 | 0, 0 |

A router that was cut off refuses reads until it hears of fresh replicas, so send clients back only when its [`/ready`](../docs/monitoring.md) passes. The moved
clients' backlog was in their own connection pools, and in the first outage it did not drain. The surviving hosts were at most 83% busy.

One export of the money tables ran through both outages, and completed. Its 500,169 payments equal its credits, its refunds equal its debits, and all
60,000 sellers' balances match.

## By cluster size

The load is about 1,560 reads/s and 98 writes/s per shard, with TLS. CPU per read includes those writes and all idle work.

| | 8 shards | 64 shards | 256 shards |
|---|---|---|---|
| Nodes, routers | 40, 3 | 320, 6 | 1,280, 28 |
| Buyers | 470,000 | 3.75 million | 60 million |
| CPU per read | 370 µs | 360 µs | 360 µs |
| Reads from a router's cache | 78% | 68% | 50% |
| Staleness p99 | 115 ms | 163 ms | 222 ms |
| Idle cores: nodes, routers | 0.65, 0.12 | 3.6, 0.6 | 11.0, 3.6 |
| Connections per node, under load | about 9 | about 27 | about 82 |
| Control traffic: packets/s and MB/s when idle | 2,800, 0.3 | 27,000, 2.7 | 143,000, 21 |
| Site loss to the last new primary, under load | 1.1 s | 1.1 s | 1.4 s |
| Start-up, until every shard has a primary | 13 s | 24 s | 25 s |

Each column is one run on such virtual machines. The smaller two were measured for 2 minutes, on a build from half an hour before `ff98984`
with one more JIT option on the nodes, and with ZGC on one site's routers.

## Sizing advice of that release

| Resource | Measured | Advice |
|---|---|---|
| Node CPU | 0.009 cores idle and 0.08 under load; about 0.12 in a surviving site, compiling included | At most 4 nodes per core, and no overcommitted cores. That held a site loss at full load, and 6.7 per core did not |
| Node memory | 290 MiB with 470,000 rows | 0.5 GiB each, plus page cache for the rows that are read |
| Router CPU | One core per 9,500 reads/s; 0.13 cores idle at 256 shards | One thread per 3,500 reads/s of normal load, each with a core of its own |
| TLS | About 20% of the event loops of nodes and routers | It is included above |
| Network | 4.4 packets per read over all hosts; a router with remote clients sends 3 per read | Check each host's packet rate, not its bandwidth |
| Connections | Each router thread opens up to one to every replica in its site and every primary: about 3,000 for 4 threads at 256 shards | Raise the open-file limit above threads × 4 × shards, plus clients |

For 400,000 reads/s on 256 shards, that is 320 cores for nodes and about 110 for routers. 296 cores for nodes and 112 router threads held that rate
through a site loss.
