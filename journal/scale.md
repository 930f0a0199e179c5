# From 8 to 256 shards

## Problem

Nothing above 8 shards had run as real processes. The target is 1,280 nodes at 400,000 reads/s and 25,000 writes/s. Machine time
allowed one run of each attempt, on virtual machines whose speed differs by a factor of 2 or more. [first-release-scale.md](first-release-scale.md) has the third.

The first, at commit `f296ced` with changes 1 to 4 below, had 600 cores and TLS. It answered 377,632 reads/s on 182 server cores,
and 5.6% of reads timed out. A site loss refused no read at 200,000 reads/s, and 823,532 at 400,000.

## Changes

### 1. Placement put the primaries on a few hosts

Found by reading. Copies were dealt round-robin, and the order of primaries repeats every 20 copies of a site, so with 10 hosts
at most 4 would get a primary. Copies are now placed rank by rank on the least used host. `--routers` was added, because a router
with 8 threads on each of 51 hosts would open about 240,000 connections.

### 2. Recovery of a wide transaction was quadratic

Loading 64 shards caused 377 step-downs in under 3 minutes, with processes silent for 2 s. A load batch is a transaction over
every shard. Once one is in doubt for 700 ms, each participant asked all five copies of every other, on new TLS connections, every
100 ms: 20,000 connections at 64 shards and 327,000 at 256. That slows the next commits past 700 ms too.

Now the first two participants ask everyone, and the others ask those two. The timeout and the retry interval grow by 4 ms per
extra participant. Transactions on two shards are unchanged. The cost is that the others cannot decide while both of those
shards have no primary.

Loading 256 shards afterwards caused no step-down. **That is not this change's gain alone**, and the cause was read from the code
and not observed: the same build moved TLS handshakes off the event loop and had change 3, and hosts had 25 nodes instead of 36.
`WideCommitScenarioTest` isolates it: at 48 shards a whole recovery must take at most 2,880 inquiries, where one round took 11,280.

### 3. Compiler threads at a lower priority

After a start under load, optimizing compiler threads took 15% of a host with 36 nodes, and the host stayed 85% busy for over a
minute, against 65% later. Nodes then ran them at nice 10. The gain was not measured, and it was a mistake: see
change 6.

### 4. BoringSSL instead of the JDK's TLS

The guess was that 1,280 JVMs, each compiling the JDK's TLS, would be much slower than one shared library. Two 8-shard clusters
ran side by side on the same hosts at 12,500 reads/s each:

| | Server cores, two runs | Private memory per node | Last primary after the start |
|---|---|---|---|
| JDK | 5.81, 5.72 | 314 MiB | 23.5 s |
| BoringSSL | 5.93, 5.43 | 309 MiB | 22.9 s |

**There is no measurable gain.** It stays because every large run used it. `-Dio.netty.handler.ssl.noOpenSsl=true` selects the
JDK's. A third run missed its start time, and latency was unusable because one host lost 3.7 cores to the hypervisor.

## The network, and two wrong guesses

| 64 shards | Reads/s offered | Token read p50 | Point reads |
|---|---|---|---|
| One router host per site, separate client hosts | 100,000 | 13 to 20 ms | Client backlog, timeouts |
| Two per site | 100,000 | 11 to 14 ms | The same |
| Two per site | 70,000 | 8 to 14 ms | The same on most clients |

The first guess was that one router host's tunnel was full. Doubling the hosts changed little. Timing a bare TCP connect showed
2.4 to 3.9 ms between any two hosts of a site, so the two hops of a read took most of the 10 ms mean for which `bench` provides
connections. Clients then moved onto the router hosts, with three times the connections.

The second guess was that a quarter or half of the rate would bring p99 under 10 ms. At 200,000 reads/s the router hosts sent
611,000 packets/s, against 888,000 at 400,000, and their tunnels used 17.7 cores against 19.1. About 240,000 of those are requests.
With a few requests per second on each connection, most of the rest are probably bare TCP acknowledgements.

## Where a node's CPU goes

A profile of ten nodes at 64 shards is flat. Running reads takes 25%, of which RocksDB is 15%; writing to sockets 19%; reading from
them 26%; `epoll` and waking 12%. A node is 10% busy and shares its host with dozens of others, so most messages find a cold core.
Young collections take 7 ms at the median and 28 ms at p99, 0.04% of the time. Full ones take 96 ms, about once an hour per node.

## Failures of the method

- Touching new memory costs about 4 s per GiB on these machines, so `-Xms8g` made clients miss their start time.
- `CELLGATE_JAVA_OPTIONS` with a collector fails in `cluster start`, which selects its own.
- An export's `--rate` is per shard, and the shard of the most frequent buyer has 5% of all orders. At 7 KB/s it was still running
  six minutes later, with an estimate of 7 s left: the estimate does not account for skew.
- One client missed the start of the second site loss, and was cut off while reconciling the 40,000 reads/s run. Its keys were not
  checked in those two.

## The second attempt

### 5. Fewer packets and wake-ups

I counted both on small clusters at the full-size load per shard, 1,560 reads/s and 98 writes/s, since a busy machine distorts
counts less than times. Per shard and second, without bare acknowledgements:

| Step | Packets to routers | Replication packets | Wake-ups of nodes | Journal |
|---|---|---|---|---|
| Start | 1,660 | 620 | 4,670 | |
| Reports 25 to 45 ms apart instead of 15, to one tracker in turn; shared timers | not recorded | | 4,090 | `idle-cost.md` |
| One change window per router | 1,050 | 630 | 3,780 | `read-cache.md` |
| Batches that commit themselves (two shards; 3,600 wake-ups before) | 1,000 | 490 | 2,900 | `replication-cpu.md` |

Huge pages took another 9% off a node's event loop (`process-footprint.md`).

I had named sharing node connections among a router's threads as the first thing to try. Arithmetic ruled it out. With four routers
in a site, one router sends a shard a request every 12 ms, so requests would still not share packets. It would only save bare
acknowledgements, about 7% of all packets, for two thread hand-offs per request.

### 6. The lower priority of compiler threads was a priority inversion

A rehearsal on 64 shards, at 53 nodes per 8 cores and with TLS, had step-downs without any fault, and a staleness p99 of 3 s. Its hosts
were saturated by the compilers. A collection must wait for a compiler thread that is inside the JVM, and such a thread got a tenth of
a share. With 15 nodes pinned to two cores, the longest time to reach a safepoint was 426 and 746 ms at nice 10, and 82 ms at normal
priority. The option is gone.

That rehearsal also had primaries that passed the role back and forth, because entries on both sides of a stall are more than a lease
apart, which looked like an apply backlog. Large transactions hit the same check, and it now needs a lasting lag.

### TLS

Two 2-shard clusters side by side, in cores, with and without TLS: node event loops 0.73 and 0.61, router loops 0.65 and 0.54, `bench`
0.89 and 0.83. The rehearsal's hosts were 80 to 90% busy with it, and there were no more cores, so the full-size run is without it.

### Faults of the load generator

- The lost site's clients waited for their 10 s socket timeout. A failed ping now aborts their requests. That still took 4 s, because
  the driver waits for its timeout again when it closes a silent TLS socket, so the ping has its own timer.
- A late client aborted the whole run. It now joins the warmup.

### The run

| | First attempt | Second |
|---|---|---|
| Cores of all hosts | 600 | 292 |
| TLS | Yes | No |
| Reads/s answered of 400,000 | 377,632 | 397,167 |
| Server cores | 182 | 107 |
| Packets/s sent by all hosts | about 1,700,000 | 1,000,000 |
| Reads from a router's cache | 16% | 55% |
| Staleness p99 | 256 ms | 506 ms |

The fall in cores is not the code's alone: TLS, at 20% in the small test, explains perhaps 18 of the 75, and busier hosts wake threads more cheaply. Staleness got worse. The
site cut waits for the slowest of 256 shards, and hosts had 53 nodes instead of 25. Reports are also up to 30 ms further apart, although on
small clusters that changed staleness by less than the noise. I did not separate the two.

I knew that the client with the most frequent key would send 48,000 reads/s against a mean of 33,000, gave it the fastest host, and
hoped. It timed out at once. Flattening the rates during the run was a late repair, and loaded the other hosts until a second one fell
behind. The routers' hosts needed more of the cores, and the clients hosts of their own.

An idle router takes 0.38 cores at 256 shards, tracker or not. I found that only afterwards and have no profile; it ranks 1,280 copies
50 times a second, which was my suspect; change 7 has the cause.

The remaining cost of nodes is per process: 77 cores in about 2.4 million context switches a second on their hosts. One process per host for many
copies would share compiled code, caches, packets and fsyncs. It was not built, because each copy is to be its own process.

## The third attempt

The second attempt left four symptoms without a cause. I went through its records first, then rehearsed on 64 shards.

### 7. The idle router, and half of the staleness

My suspect, ranking 1,280 copies 50 times a second, was wrong. The records showed 0.4 cores before the router had any peer, so one
router with a 256-shard topology and no nodes reproduced it. `Topology.getSites` sorted the sites of all 1,280 nodes on every call, and the
recovery detector called it once per copy, five times a second. It is now computed once: **0.29 to 0.06 cores** in that test, one run each.

That work ran on the control loop, about 50 ms in every 200, where it delayed the trackers' batches and then each router's site cut.
It is quadratic, so small clusters never showed it, and I had blamed the longer interval between reports.

### 8. Staleness of 4.6 s was the site's return, not its loss

Split by client and by 5 s, the surviving sites' staleness in the loss at 200,000 reads/s was at most 1.4 s. The 4.3 to 4.6 s appeared
only on the lost site's clients, in the interval in which their paused routers resumed. Such a router still has its old site cut. A node refused that
and suggested the oldest allowed cut plus 250 ms, which is 4.65 s old, so the transaction's next statement was refused. The suggestion is now
at most 500 ms below the copy's resolved position.

A simulator test of this found a second fault. After a pause every copy looks silent, and the router refused reads at once until
reports arrived. It now waits for them for a second, as after a start. The test fails without either change.

The 141 refusals at 400,000 reads/s were different: saturated hosts held the site cut at its 3.5 s limit, and a transaction then
queued for more than the remaining 1.4 s. Nothing said which shard held the cut, so a router now logs it.

### 9. A primary's transfer stalled every site cut for a second

The new log line showed it, 0.1 s after a handover. RESOLVE has no reply, and one that meets the handover is dropped, so the successor
waited the 700 ms in-doubt timeout. A PREPARE of an earlier term now waits a third of that. Acknowledging each RESOLVE would be
faster still, at 1,500 more packets a second for an event that is rare. Asking at once could fence a PREPARE that is still in flight.

### 10. The moving clients saturated themselves

In the first rehearsal the lost site's clients waited up to 8 s while the routers had idle cores. 74% of `bench`'s samples were in the JDK's TLS
handshakes: `--connection-factor 3` also tripled the connections of writes and token reads, which are three quarters of all.
`--router-latency 20ms` adds connections per round trip instead, and needs about 62 per 1,000 reads/s instead of 110.

### What limits a host

The tunnel process is one thread. At about 78,000 packets/s sent, a bare TCP echo's p99 went from 8 ms to over 500 ms. That is 35,000 reads/s
for a router whose clients are on other hosts, and it explains the first attempt's failures with separate client hosts.

### 11. A decider that could never recover

The full-size load started 27 loaders with 12 connections each, 10 s after the last node. Every batch is a transaction over all 256 shards. Shard 1, one
of their two deciders, lost its primary in the first seconds, and four minutes later it was in term 120 with 1,675 transactions in doubt. Each new primary
asked 1,275 copies about each of them in one pass: 2.1 million requests, on new TLS connections. It stalled for seconds and was deposed before it read an
answer. **Stopping the load did not help.** Change 2 had bounded the cost of one transaction, and I had not thought of their number. Neither rehearsal
could show it, with a quarter of the shards and 6 loaders.

Now a decider first asks only the other decider, which usually knows. Per maintenance run it sends at most 1,000 requests and opens at most 100
connections for wide transactions. Restarted with that change, on the same data, shard 1 had nothing in doubt 14 s later, and the load
finished, in two halves of the loaders. I did not measure the parts of the change separately. The simulator charges no time for sending, so its
test bounds the burst instead: 4,230 requests before, at most 1,000 after. A transaction over three or more shards whose router dies now takes one more retry interval to recover.
What deposed the first primaries was not isolated; the JVMs were cold and the hosts busy.

### The run

| | Second attempt | Third |
|---|---|---|
| Cores of all hosts; routers | 292; 12 | 542; 28 |
| TLS | No | Yes |
| Reads/s answered of 400,000 | 397,167 | 397,463 |
| Server cores | 107 | 142 |
| Staleness p99 | 506 ms | 222 ms |
| Idle cores per router | 0.38 | 0.13 |
| Site loss at full load: reads refused by the survivors, reads timed out | 141, over 823,000 | 0, 0 |

The site loss passed mostly because of the hardware. Staleness had both change 7 and emptier hosts, and I did not separate them. The cores rose with TLS and with
more routers: each has fewer cache hits, and its own connection to every node, so fewer requests share a packet. Headroom for a site loss and the goal of 100 cores
pull in opposite directions here, and I found no cheap saving in the flat profile.

The p99 is mostly the network's. At full load, a one-hop client's point read p99 ranged from half to 1.7 times that of a TCP echo from the same
host. One gap is unexplained: at 40,000 reads/s most clients of `sa` had 18 to 31 ms against an echo of 5 to 11, while the quiet ones of `sb` had 6 against 5. The echo
covered only 4 of 13 node hosts, and `sa` had the lagging replica.
ZGC on one site's routers gave 14 and 19 ms against the default collector's 14 and 18, so the full-size run
used the default. In the first rehearsal, on quieter hosts, ZGC was about 1 ms nearer to the echo.

My mistakes:

- I gave the lost site's routers 4 cores, since they need no headroom for the loss. Its two trackers also take about 6,000 reports a second each, and saturated at once. A third
  host lost a third of its time to the hypervisor. Each client had one router, so nothing absorbed that, and these are all of the timeouts at 400,000 reads/s.
- `bench` prints no progress until the last seconds of the warmup, so I saw the trackers only after it.
- The moved clients' connections covered 30 ms per point read, and that is about what they got. Their backlog of 4 to 8 s drained slowly or not at all,
  and came within a second of the timeout.
