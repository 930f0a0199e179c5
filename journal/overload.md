# Admission control in the router

## The problem

Nodes refused reads that had queued, but a router had no limit. Its event loop is the first thing to saturate, since it
answers most point reads from its cache. The queue is then in the sockets, where the router cannot see it. With
one core per site and 30,000 reads/s offered to a cluster that was still compiling, 403,669 requests in 30 s ended in the
client's 10 s timeout and none was refused.

## The signal

A request waits in its socket for about as long as the loop takes over one batch of ready connections. The first
statement of a batch queues a task, which runs when the batch ends, so the measurement needs no timer and costs one task
per batch. The policy is CoDel's: a queue is overload only if it has not drained for some time.

## Options tried

One core per site, 3 shards, 40,000 reads/s offered against a capacity of about 20,000. One run each, on noisy machines.

| Option | Goodput, reads/s | Client timeouts |
|---|---|---|
| Refuse every new statement after 10 ms of a batch | 6,722 | 65,867 in 25 s |
| Also answer cache hits, and admit for at least a quarter of a batch | 20,558 | 0 in 60 s |
| The same with a budget of 50 ms and a burst of 2 s | 35,492, on a faster machine | 0 in 60 s |
| The same with 100 ms | 25,841, on a machine saturated at 8,000 beforehand | 299,640 in 60 s |
| No admission control | 26,326 | 750,565 in 60 s; read p99 still 9.3 s, 2 s after the load dropped |

The first option collapsed. We had assumed that a refusal is cheap. It costs a `read`, a `write` and waking the client,
which is nearly all that a cached read costs. With an answer costing c and a refusal r, refusing the whole excess at twice
capacity leaves a goodput of (c − 2r) / (c − r) of capacity, so 90% needs r ≤ c / 11. Refusing a cache hit gains nothing,
and the wall-clock budget shrank further whenever the nodes or the compiler took the core. The two corrections were made
together and not measured separately. The first row also ran on an earlier build.

A 10 ms budget then refused reads for up to 27 s after a site loss at peak, and its goodput was below that of no admission
control, because long batches are cheaper per request. With 100 ms, answers took longer than the clients' connections are
sized for. The machines differed too much for these runs to rank 50 and 100 ms, and 50 ms was never run through a site loss.

The price is a different mix under overload. At 10 ms, writes, uncached reads and transactions are refused more often than cached
point reads. About 970 writes/s were saved of 2,500 offered, where the capacity is 1,250.

## Wrong guesses

- **Refusing at `BEGIN`** would save two round trips per refused transaction. But a client that pipelines `BEGIN` with its
  statements would run them under autocommit. The first statement is refused instead, and the transaction stays open.
- **500 ms as the longest burst** refused 2,919 requests in a slow-disk run and 4,522 in a token run, at loads well
  below capacity. It is now 2 s, and one long pause counts for at most a quarter of that.
- **The node's read queue** took a stall of the process for a standing queue, and refused 24 reads during a large UPDATE.
  A gap of 100 ms between slices now restarts its burst allowance.

## A second round, on a faster build

60,000 reads/s offered for 20 or 30 s. The machines' saturated throughput was 50,000 to 58,000 when they were quiet.

| Budget, least share of a batch | Steal time | Goodput, reads/s | Client timeouts | Clients' backlog |
|---|---|---|---|---|
| 50 ms, a quarter | 1% | 57,718 | 1,592 | Grew to 9 s and stayed |
| 10 ms, an eighth | 4% | 46,494 | 0 | Grew to 7 s, then fell |
| The same, and short batches no longer reset the burst | 8% | 33,163 | 0 | Grew to 5 s, then fell |
| 25 ms, a quarter (chosen) | 25% | 5,037 | 936,463 | Over the 10 s timeout |
| No admission control | 16% | 8,088 | 1,251,162 | Over the 10 s timeout |

The last two ran at several times their machine's capacity, and rank nothing. The chosen values lie between the first and the third row;
that is a judgement, not a measured optimum. Two faults were clear, though. One short batch reset the 2 s burst, so shedding began up to 14 s
late. And overload ended as soon as shedding had made the batches short; it now ends after 500 ms without a refusal.

We kept 50 ms as the sign of overload. A closed-loop client with 1,000 connections per thread would cause batches of about 20 ms, and must not get errors.

## What is left

Refusals are not quick at twice capacity. With the cache and batching, an answer costs little more than its system calls, and a refusal
needs the same ones. The router at most keeps pace, so the backlog of the first 2 s stays in the clients, where it counts towards every
refusal. A shorter burst would refuse reads in stalls that are not overload. A real fix must keep requests from being sent, in the client or a load balancer.

[Site loss at peak](site-loss-at-peak.md) says when admission control queues instead of refusing.
