# No answer rests on the clocks of one host

**Problem.** Leases and freshness proofs expire on a monotonic clock, which a hypervisor stops with its guest. If the wall clock does not show the suspension either
([W1](bugs/W1-wall-clock-set-back-in-suspension.md), [W2](bugs/W2-resumed-before-clock-correction.md)), only a message does: it carries its sender's position, and `PositionClock` counts the jump as missed time.
A read from a node on another host was therefore nearly safe already. Three kinds of answer involved no current message:

| Answer | Rule now |
|---|---|
| A cache hit | It waits for a reply from another host, to a request sent after the read began. Its proof must outlast all time that the clock has missed by then |
| A replica or primary on the router's host | The request is sent after such a reply, and so carries a current position |
| Any node, asked by a router that has just started or was cut off, and has heard only from that node | Requests wait until two hosts have replied |

Only a replica with a freshness proof replies, since a process that has just started has an old position. Later pages and retained snapshots are not checked for freshness, and need no reply.
[concurrent-clock-checks.md](concurrent-clock-checks.md) has since changed when requests are sent. `ClockChecks` has the rule. All checks in one iteration of an event loop share a request, to the host that answered first last time. After 4 ms or a refusal it asks up to three hosts of its site, and 8 ms later two of other sites.

## Options

| Option | Verdict |
|---|---|
| Ask the second host beside the read of a local node, and check afterwards | Not built. It saves a round trip within the site, but every reply would have to carry the remaining validity of its lease or proof, and a batch on a primary cannot simply be repeated |
| Repeat a read whenever the clock has jumped | Positions jump by microseconds all the time, so a read might never end |
| Always ask several hosts | Not built. Two to five times the messages, to save 4 ms once after a host stops |
| Hold back whole links | A rollback could overtake the request that it cancels |
| **Check first, at the three callers (chosen)** | Nodes check exactly what they did before |

## Cost

| Case | Added latency |
|---|---|
| A read or write on another host | None, and no message, in a small site (`readFromAnotherHostOfASmallSiteNeedsNoCheck`); else one round trip within the site |
| A cache hit, or a request to a node on the router's host | One round trip within the site |
| The same, with no second host in the site | One round trip between sites: 40 to 45 ms in the simulator. A deployment with one host per site pays it on every read |

On loopback each process counts as a host, so benchmarks pay for cache hits, but not for nodes on the router's host. Suspending such a machine stops the whole cluster, in which nothing is then written.

The marketplace mix at 100,000 reads/s on 256 shards, on an otherwise idle 32-core virtual machine, in alternating runs of
`IDLE_SECONDS=4 benchmarks/measure-mix 256 --read-rate 100000 --warmup 40s --duration 15s`. Half of the shard reads were cache hits.

| Build | Reads per CPU second | Point read p50, ms | Point read p99 | Read-only transaction p50 | Its p99 |
|---|---|---|---|---|---|
| 65be7a69 | 11,340; 10,711; 9,983 | 1.22; 1.26; 1.28 | 11.2; 9.7; 10.6 | 10.0; 10.1; 10.2 | 54; 52; 54 |
| The same with this rule alone | 9,702; 10,261; 9,540 | 2.88; 2.80; 2.91 | 11.6; 10.2; 11.6 | 13.1; 12.5; 13.3 | 55; 52; 55 |

By the medians, the rule costs 9% of the reads per CPU second (4 to 14% in single pairs), 1.6 ms at the median and 1 ms at the p99. The median point read now takes as long as a token read,
probably because its check passes the same two paced loops as a read from a node.

## What remains

**Three machines that stop together, or two in a small site**, such as guests of one hypervisor, and then reach only each other. Their clocks agree, and every message between them is new. Those are exactly the inputs of a site
that was cut off a moment ago, which must answer for 5 s. No rule that stays within the site can tell the two apart once all of its hosts stop together. The number of copies does not matter, since none of them is asked.

| Rejected fix | Cost |
|---|---|
| Replies from two other hosts | Covers two machines and not three. With three hosts in a site, one failure sends every check to another site |
| A reply from another site | 40 ms for every read, and no reads in a site that is cut off |
| A quorum round trip | The same, and load on the primaries for every read |
| `CLOCK_BOOTTIME` | It gains only the sleep time that the guest's kernel sees. A hypervisor stops it too |

The first of these was built and run in the simulator: every request waited for clock replies from two other hosts. `twoHostsThatResumeTogetherGiveNoStaleRow` then passed, but 13 other cases of 135 in seven scenario classes failed.
With one slow or paused node in a site of two, every read of that site took 48 ms instead of under 5 ms, which breaks the promise that reads avoid a slow replica. By reading, a deployment with one host per site would serve nothing after a site loss. So it was not kept in that form.

**It is kept where it breaks no promise:** in a site with at least three hosts besides the router's, so that one of them may be slow. Every request there waits for two other hosts, and a router's clock counts as confirmed only after three have replied.
The count comes from the placement and not from which hosts answer, since two resumed machines would otherwise lower it themselves. Of 1,889 simulator tests, two then changed. One asserted that a read from another host needs no check, and now runs only with small sites.
The other called a node within the 20 ms after a refused clock request, and now repeats the call for that long. The suite's 200 seeds also passed once with the exception below narrowed to three hosts in such sites.
That oracle was not kept, because a move can change the count during a read.

Its cost was measured with `benchmarks/main_job.py --buyers 300000`, changed to start three nodes per site, in alternating runs on an idle 32-core machine. Each run includes a site kill and an export.

| Build | Reads per CPU second | Point read p50, ms | Read-only transaction p50 | Single-shard write p50 |
|---|---|---|---|---|
| 8a17d98e | 6,502; 6,629; 6,431 | 5.6; 3.8; 4.4 | 23.0; 15.9; 18.1 | 102; 98; 100 |
| 101e8d76, with this rule | 6,851; 6,289; 6,287 | 6.1; 4.9; 4.8 | 24.5; 19.8; 19.7 | 103; 101; 101 |

By the medians that is 3% of the reads per CPU second, within the spread of the runs, and 0.6 ms for a point read. Every shard wrote again after 1.1 to 1.3 s, and the other sites refused no read.

Accounts and named locks follow the rule too ([M604](bugs/M604-resumed-router-accepts-revoked-account.md)). A position jump that both hosts have missed is covered by the node ([M603](bugs/M603-position-jump-hides-suspension.md)). One narrower case remains:

- **Containers with addresses of their own** on one machine count as several hosts. Two names or addresses of the router's machine do not ([K7](bugs/K7-two-names-of-one-machine.md)).

## On real processes

A second model ran four named hosts on loopback: two in one site, and one in each of the others, with no delay between sites, on a busy machine. `SharedHostIT` repeats the case of one host per site.

| Fault | Result |
|---|---|
| A site's only host is cut off and stopped while a row changes, and a preloaded library hides that time from all its clocks | b02c3719 gave stale rows in one trial of two. Now each of 60 reads in five trials was refused or current |
| The second host of a site is paused for 7 s, runs for a tenth of the time, or is killed | No error in two runs of cached reads, strong reads and writes. The slowest took 449 ms, with the paused host |

A deployment on one host needs no exemption. The topology file refuses one host in two sites, except on loopback.

## The simulator

It used to excuse whatever time a process could not know of. It now excuses at most the time that two different hosts have both missed. In half of the seeds each router shares a node's host, and is suspended with it.
The log's own check of leases keeps its exception, since a resumed primary still believes in its lease until a request arrives.
