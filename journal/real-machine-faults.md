# Faults on real machines

**Problem.** Slow-host handover, routing by latency, reads off the event loop and partitions had met only the simulator and one busy machine.
A healthy cluster on virtual machines had also shown point read p99s of 200 to 500 ms with no collector pause.

No run gave a wrong answer or lost an acknowledged write. The misses are listed [at the end](#what-still-misses).

## Method

- Two clusters of 256 shards with TLS, in three sites at a 40 ms round trip. A site has two hosts of 4 cores with one node each (213 replicas), and
  one host of 8 cores with a router of 4 threads and `bench --connection-factor 4`, on shared pools.
- The hosts are AMD EPYC virtual machines. Their traffic passes a tunnel that uses their cores, their speed differs by up to a factor of 2, and the hypervisor
  took up to a core from a node's host and up to 2.6 from a client's. **A node's loop was 60 to 70% busy at only 20,000 reads/s** on the two hosts that were sampled.
- Each client host sent 100 TCP echoes a second to each node host of its site. Every host sampled its metrics each second, and its event loops' kernel state every 15 ms.
- `bench` checked every answer and reconciled at the end. This is not the independent `verify` check. Latencies are in ms, and each figure is one run.

| Build | Commit |
|---|---|
| A | 4ec6c60 |
| B | 4737ef4 with two read shares; B0 is without them |
| C | 2e78ad10: two read shares, a touched heap, and d2b20a2, which keeps one pause from making a host slow |
| D | a5ee48ff: C with one read share |

## The baseline, and a heap that grows on the event loop

Build A at 30,000 reads/s had a point read p99 of 18, 100 and 43 by site, beside an echo p99 of 3 to 17 per second. In single seconds one site had 130 or 309.

I suspected the routers' collector, retransmissions, paused virtual CPUs and slow syncs. The logs and probes showed none of them at such seconds. My first probe of the loops
saw nothing either, because a preemption looked like a sleep. The second found loops that ran for 150 to 450 ms, part of it in `shmem_fallocate`.
ZGC commits heap on the thread that allocates, and here the first touch of memory cost about 3 ms per MiB. `bench` under ZGC stalled in the same way.

Point read p99 over 20 s at each rate, after 40 s of warmup in new processes. The echo's p99 was mostly 4 to 15:

| Run | Node's heap | Client | 20,000 | 35,000 | 50,000 | 70,000 | Such stalls of nodes; longest | Slow-host verdicts |
|---|---|---|---|---|---|---|---|---|
| 1, B | Grows | Growing heap, one thread | 42 | 181 | 344 | 2,851 | 40; 456 | 6 |
| 2, B | Touched | Touched heap, one thread | 12 | 45 | 1,155 | 6,357 | 0 | 0 |
| 3, B | Grows | The same | 11 | 30 | 89 | 4,915 | 3; 233 | 0 |
| 4, D | Touched | Touched heap, three threads | 10 | 13 | 30 | 87 | 0 | 0 |

Run 3 is the control, and it was no worse than run 2. It probably reused pages that the hypervisor still backed, as run 2's process had just freed them.
So the stalls are proven, and their frequency belongs to the machine. The seconds of latency in runs 1 to 3 were mostly in one site, whose client thread never slept.
Run 4 changed the build and the client together, so its gain is not the heap's alone.

**Decision.** A shared node on a non-loopback host touches 1,280 MiB at its start, and is then 1.5 GiB resident. A local cluster keeps the small heap, since six nodes would take 6 GiB more.

Run 1's verdicts read "the event loop is 29 ms late, and the network adds 29 ms": the decaying average of one such pause, and not a busy node.

## One slow host

Build A at 20,000 reads/s with faults of 25 s, and C at 25,000 with 12 s. Before a fault, read p99 was about 10 and write p99 about 110. No read was refused or timed out,
up to 5 transactions per fault were rolled back, and no host was judged slow twice.

| Fault | Seconds until no primaries, A; C | Worst second's read p99 | Worst second's write p99 | Then read p99 in the host's site | Then write p99 |
|---|---|---|---|---|---|
| 50 IOPS | 4; 3 | 716; 974 | 1,425; 1,564 | 7 to 20 | 95 to 220 |
| 200 ms of delay | 4; 3 | 362; 397 | 634; 638 | 44 to 54 | 100 to 240 |
| 20% loss | 4; 3 | 233; 233 | 692; 1,458 | 44 to 51 | 100 to 210 |
| 32 busy processes on 4 cores | 4; **7** | 946; 1,884 | 2,588; **7,962** | 44 to 60 | 100 to 180 |

The seconds are rounded up. On build D at 25,000 reads/s, the last fault on three other occasions took 6, 6 and 5 s, with worst p99s of 765 for reads and 4,030 for writes.

Until the handover, reads wait in all sites, because a pooled connection's token is ahead of the slow primaries.

## Partitions and power loss

| Fault | Build | Reads | Writes |
|---|---|---|---|
| Two sites cut from each other | A, C | None refused; worst p99 239, 329 | Normal within 4 s; all primaries go to the third site |
| The same, one way | A, C | None refused; 233, 239 | Normal within 4 s |
| A link cut for 2 s of every 4, four times | C | None refused; 251 | Normal within 3 s. Six primaries moved only in the second cut, and their writes took up to 2.2 s |
| A site cut off with its clients | A | None refused in the other sites; 831 for one second | Normal within 2 s |
| A site's processes killed | C | None refused; 827 and 446 for two seconds in the other sites, then 9 to 37. 256 on the router's connections failed | Normal within 2 s |
| Power loss of one host | A | None refused; 884 | Normal within 2 s. The host served 12 s after its restart |
| Power loss of all nodes, restarted 3 s later | A, C | Refused until 13 and 15 s after the loss | All acknowledged writes were present. Latency was normal after 19 and 22 s |

Power loss dropped unsynced writes, and the rollback records in shared memory were deleted. It did not clear the page cache or change the boot id.

## Data larger than memory

10 million buyers and as many listings gave each node 2.0 GB of table files. A file in memory left about 450 MiB for the page cache, beside `node_cache_mib` 128, a row cache of
190 MiB and `router_cache_mib` 32. So the data was 2.6 times all of a node's caches. No read timed out, and none was refused in a site that was up.

| Keys, reads/s, IOPS per host | Build | Point read p50, p99 | CPU per read | Event |
|---|---|---|---|---|
| Zipf, 20,000, 5,000 | A | 4, 53 | 0.51 ms | A site cut off: 925 for a second, then mostly 22 to 62; 400 when it returned |
| Uniform, 15,000, 5,000 | A | 9, 64 | 0.72 ms | One node restarted cold: 0.4 to 2 s for 10 s. **A site killed for 30 s: up to 8.1 s** |
| Uniform, 12,000, 10,000 | C | 9, 125 | 0.92 ms | The same restart: 1.1 s, then 50 to 490 for 40 s. **A site killed: up to 6.7 s** |
| Zipf, 12,000, 10,000 | D | 3 to 4, 8 to 200 by site and second | 0.82 ms | One host at 50 IOPS for 20 s: no primaries within 4 s, and its site's p99 51 to 88 |
| The same run | D | | | An export at 49 MB/s completed. **For its first 6 s, read p99 was 0.6 to 1.3 s**, then 16 to 144 |

I blamed the IOPS cap for the first site loss. With twice the cap and less load, the disks refused nothing and the backlog was the same: the four remaining loops were saturated,
at 2,000 to 5,800 shard reads/s each. Routers queue instead of refusing during a recovery, so the backlog grew in the clients' pools. A longer outage could have reached their timeout.
A profile of such a loop is flat. A fifth or more is closed positions and progress reports for its 213 replicas, and 8% is finding that a key is not in memory.

When the export began, every host made two bursts of about 4,000 writes a second, presumably its 213 checkpoints, and the site cut fell 1.5 s behind. What waits for them was not found.

## Two read shares, built and reverted

In the first run of that table, two sites sent 3 to 9% of their reads to another site, because one host each was slower than its neighbor. Such a node's share never recovers, so it
never forgets its worst latency, and I took that for the cause. [The alternative](alternatives/two-read-shares.patch) keeps one share against local replicas and one against remote ones.
Only the routers changed between these runs, of Zipf keys at 20,000 reads/s for 40 s:

| Order | Shares | Point read p99 | Reads in another site |
|---|---|---|---|
| 1 | Two (B) | 80 | 2.9% |
| 2 | One (B0) | 52 | 3.0% |
| 3 | Two | 148 | 10.3% |
| 4 | One | 88 | 8.7% |

It moved no reads home, and was slower in both pairs. Those loops were probably slow often enough to deserve their penalty.

## What still misses

- A host with no spare CPU can keep primaries for over 5 s: its own starved loop has to hand them over.
- With uniform keys on cold data, six loops on these machines have no room for a site loss at 12,000 reads/s. More nodes per host were not tried.
- The start of an export delays reads by about a second.
- Not run: data five times the caches, compaction by itself, whether a miss delays a hit, and `verify`.
