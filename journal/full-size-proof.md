# The brief's three failures at once

## Question

32 cores cannot carry 400,000 reads/s ([capacity](capacity.md)), and shared nodes had run on real machines only up to 70,000 ([faults](real-machine-faults.md)).
Does a cluster that is sized as the manual advises hold the brief's load on data larger than memory, with exports at 420 MB/s and a lagging replica, through the loss of a site's power and its return?

**No, not on these machines.** It held 144,000 reads/s, with more routers than the manual advises and [two changes that were not kept](#what-limited-it).
Without them, it answered 200,000 until the site loss, and no lower rate was run on 256 shards. No run gave a wrong answer or lost an acknowledged write, however overloaded.

| Goal | Measured | Met |
|---|---|---|
| 400,000 reads/s and 25,000 writes/s | At most 214,000 answered, before any fault. 144,000 and 8,650 through all faults | No |
| No wrong answer, no lost write | None in any run, by `bench`'s checks and reconciliation | Yes |
| No read refused or timed out in the surviving sites | None at 144,000. Thousands to millions at 192,000 and above | Only at 144,000 |
| The lost site's clients served within 7 s | They moved after 2 s, and then their p99 was 7.6 s. It was normal 16 s after the loss | No |
| Exports at 420 MB/s, which complete | 240 to 290 MB/s at 144,000. Of 13 exports on 256 shards, 10 completed and were consistent, 2 failed and I stopped 1 | No |
| Data twice the memory | 4.4 GiB of tables on each node, against 2.3 GiB for its process and page cache: 1.9 times | Nearly |
| 28 server cores before the export | 79 at 200,000 reads/s | No |

## Method

`benchmarks/multi_host/run-step` has the steps. They ran first on one machine, at 1,500 reads/s on 4 shards. The runs used 449 core-hours.

- **Cluster.** 256 shards, TLS, and three sites at a 40 ms round trip. 48 nodes, each on a host of 4 cores. Routers on hosts of 5 cores, clients and exports on hosts of 4: 400 cores in run 1, then 520.
- **Machines.** AMD EPYC virtual machines, whose speed differs by a factor of 2. Traffic passes a tunnel that uses their cores. **The hypervisor withheld 45 to 95 cores**, up to 60% of a single host, and the affected hosts changed within minutes.
  The disks were not capped, and the hypervisor may have cached them.
- **Data.** 60 million buyers, as many listings, and 29 million archived orders of 1 KB. Only exports read the archive, which is two thirds of the bytes. Rows of 1 KB are cheaper to export than [those of 191 bytes](export-rate.md).
- **Memory.** A file in a tmpfs left each node's host 2.3 GiB. Nodes had `-Xmx1g` and `node_cache_mib` 128.
- **Faults.** The only replica of shard 1 in site a lagged by 20 s. Site c's nodes and routers were cut off silently and lost power for 45 to 60 s. Unsynced writes, the page cache and the records in `/dev/shm` were lost; the boot id stayed.
  Its clients stayed in site c, 40 ms from the other routers.
- **Exports.** Three or four independent ones of 29 GB each, from sites a and b. Each manifest must have all archived rows, as many payments as credits, and as many refunds as debits. The files were not read back.
- **Echo.** Each client sent 200 TCP echoes a second to its site's routers, and each router as many to its site's nodes. A read takes both hops.

## The runs

Each is one run. Latencies are in ms, as the median and the worst of the per-second p99, for point reads in the worse surviving site. Errors are refusals and timeouts of reads in the surviving sites.

| Run | Build | Routers × threads | Offered | Answered before the loss, during it | Server cores | p99 before | p99 in the loss | Echo p99 in the loss, by hop | Errors | Exports in the loss, MB/s |
|---|---|---|---|---|---|---|---|---|---|---|
| Rehearsal: 36 shards, 6 nodes | 0e93d8e7 | 3 × 4 | 57,000 | 57,000; 57,000 | 10 | 43; 66 | 74; 218 | 9 and 8 | 0 | 47 |
| [1](full-size-run-1.csv) | 7f99b8c7 | 24 × 3 | 400,000; 200,000 from second 70 | 214,000; 181,000 | 86 | Timeouts | Timeouts | 210 and 164 | 10.3 million | 249 |
| 2 | 42396b69 | 40 × 3 | 400,000 | 27,000; 32,000 | 98 | Timeouts | Timeouts | 79 and 86 | 41.6 million | 90 |
| [3](full-size-run-3.csv) | 42396b69 | 40 × 3 | 200,000 | 200,000; 168,000 | 79 | 179; 367 | Timeouts | 40 and 49 | 1.26 million | 192 |
| 4 | Nodes: 6765bb21 with longer slices | 40 × 3 | 193,000 | 192,000; 185,000 | 87 | 180; 377 | 456; errors | 71 and 78 | 21,582 | None ran |
| [5](full-size-run-5.csv) | The same, and routers that back off | 40 × 2 | 144,000 | 144,000; 144,000 | 74 | 102; 162 | 119; 253 | 49 and 46 | 0 | 241 |

The linked files have every second. "Before" precedes the exports too, except in run 5. Runs 2 to 5 used `--router-choices 3` and two or three times the connections, and
I had removed the three router hosts, the client host and the export host that lost most time to the hypervisor.

**Runs 4 and 5 lack one of 29 clients**, which did not start because the replica already lagged. It writes the most frequent key, so those runs have 8% fewer writes than their nominal rate, and none of that key.

In run 5:

| Period | Seconds | Point read p50 | Its p99 | Transaction p99 | Single-shard write p99 | Echo p99, by hop | Server cores | All busy cores | Withheld | Exports, MB/s |
|---|---|---|---|---|---|---|---|---|---|---|
| Exports and the lag | 30 | 16 | 102; 162 | 345; 553 | 240; 344 | 43 and 38 | 74 | 215 | 93 | 282 |
| Site c is lost | 45 | 17 | 119; 253 | 424; 578 | 326; 1,221 | 49 and 46 | 58 | 177 | 71 | 241 |
| It has returned | 55 | 14 | 102; 234 | 340; 528 | 342; 3,588 | 51 and 51 | 80 | 221 | 84 | 292 |

Staleness had a p99 of 346 ms and a maximum of 2.4 s. 19 writes failed in the surviving sites. 9,370 requests failed on connections to the lost routers. Logins took 3.5 s at the median,
and when the clients returned to their cold routers, their p99 was 4.7 s. The exports took 5.5 minutes, and ended after the load.

## What limited it

**Run 1: the slowest router.** A client sent an eighth of its requests to each router of its site, and the failures came in eighths. One host had 3 of its 5 cores withheld, and an echo p99 of 450 ms.
`bench --router-choices N` now sends a request to the least busy of N routers, as a load balancer can. The default is unchanged.

**Runs 2 and 3: the nodes' event loops, which more routers made worse.** I added routers because they looked like the limit. That was wrong: every router thread has its own connection to every node, so fewer requests
shared a packet, and the routers' caches answered 19% of shard reads instead of 24%. With three routers, the rehearsal had 57%. The manual's rule of one node per 11,000 reads/s comes from three routers.

No loop used more than 0.76 cores, and I suspected pacing. But a sampled loop was runnable 90% of the time, and spent a third of that waiting for a core; 7 of 12 stack samples were in sockets or TLS.
In run 3's site loss, the four nodes of one range served 25,000 reads/s and **refused 79,000**. By reading, two things fed that:

| Probable cause | Change |
|---|---|
| Reads got 1 ms for each pass of the loop, however long the pass spent on sockets. Receiving and refusing a request lengthened the pass, so more load meant fewer answers | With a backlog, a slice lasts twice as long as the other work before it, up to 8 ms |
| During a recovery, a router repeated a refused read after 20 to 200 ms, about 25 times in 4 s | It waits as long as the read is old, from 100 to 700 ms. No test covers this interval |

Run 4 had the first change, and in its site loss the nodes refused 7,000 reads/s in all. **That is not the change's gain alone**: its exports had ended early, and it lacked a client.
Run 4 also had a write p99 of 5 to 7 s throughout. A node with 2.5 of 4 cores withheld kept six primaries ([C11](bugs/C11-slow-host-stays-primary.md)), and I could not rule out that longer slices made it worse.

**Neither change was kept**, because I could not isolate a gain. They are [a patch](alternatives/read-backlog.patch), with which the unit test and the simulator's resilience scenarios pass.
I compared them on 16 shards, with a site killed, the four remaining nodes on one core, 16 threads per router and no router cache. Point read p99 in ms over 20 s, with no wrong answer:

| Machine, reads/s | Neither | Longer slices | Both |
|---|---|---|---|
| A busy one, 18,000 | 37; 27 | 3,719 | 74 |
| Three of 6 cores, 32,000, in rotated order | Timeouts; 1,868; 2,458 | 4,260; timeouts; 643 | 8,978; timeouts; timeouts |

No node refused a read in these runs, so they did not reproduce the overload, and the second change never ran. At 32,000 the generator's core was saturated, and each machine's first run timed out whichever build it had.

## Other findings

- In run 2, two exports failed after their timeout of 2 minutes, because overloaded nodes refused to retain the cut.
- Exports yield to requests, so they reached half of their `--rate`. A shard that fell behind cannot exceed that rate afterwards. Run 3's exports survived a restart of all nodes.
- A node with `-Xmx1g` accepts about 9 MB/s of rows, whatever the concurrency, with idle cores: its history has an eighth of the heap. I suspected TCP first. With `-Xmx6g`, the full load took under 4 minutes.
- After a bulk load a node with the default heap was 3.5 to 4.1 GiB resident. I limited the memory below that, and the kernel killed all six nodes of the rehearsal.
- 19 routers were added and 3 removed while exports ran, without an error.

## `verify` under power loss

On ten such machines, with 32 shards, 6 nodes, TLS and da6ede92 with [both changes](#what-limited-it): `verify --config FILE --duration 250s --rate 200`. Power was lost on site c after it was cut off, then on site a, then on one host, and then on all hosts within 2 s.
**It passed**: 55,468 operations, 14,487 acknowledged writes, 35 exports, and no anomaly. The longest write outage was 12.6 s, when all hosts restarted. The stalest read was 4.4 s old. It did not run on the 256 shards.

## Not tried

More nodes, fewer and larger routers, hosts with dedicated cores, and 400,000 reads/s after the two changes. The next step is fewer connections to each node, shared by a router's threads.
