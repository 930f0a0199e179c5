# The load generator

The first generator had one JDBC connection and virtual thread per client, and separate connections for each class of request. It cost 128 µs of CPU per read, as much
as the servers, and no read ever followed a write on its connection, which hid the waits that a token causes.

All figures below are single runs on a 32-core machine that other work kept at a load average of 40 to 75. They rank nothing finer than a factor of 1.5.

## The client

Netty event loops run a small MySQL client with one statement in flight per connection. Pipelining would share system calls between requests, but no driver does it,
and it would make the routers look cheaper too.

| Reads/s | Generator CPU per read |
|---|---|
| 40,000 to 45,000 | 37 to 43 µs |
| 90,000 | 34 µs |

The aim was 20 µs, and was missed here. At 40,000 reads/s, 64% of the time was in the kernel and 28% in compiled Java. `send` alone took 49%: on loopback it also delivers the packet, and wakes
the router (18%). The mix needs about 1.25 round trips per read. The Java profile is flat, with no method above 7%, so checking every answer is not what costs.

A loop whose next arrival is within 100 µs sleeps that long instead of waking for each arrival and answer. Sleeps of 0, 100 and 400 µs gave 32 and 95, 39 and 30, and
25 and 38 µs per read at 45,000 reads/s, with the cluster starved of CPU and seconds behind. That shows no gain for the sleep by itself; it needs a quiet machine.

## The pool

| Choice | Why |
|---|---|
| Most recently used connection first | HikariCP does so. In arrival order, a connection of a large pool idles until the site cut has passed its token, which hides the wait again |
| A point read after a write is its own class | It is 7% of point reads, and would otherwise decide their p99 |
| Strong reads and a scenario's probes keep their own pools | The first need a session setting. The others measure whether the servers isolate shards, not whether a pool is exhausted |
| Each site has its own threads | A lost site's TLS handshakes must not delay the survivors' requests inside the generator |

The shared pool showed a new cost at once. In the second of a site or node loss, reads without a token had a p99 of 815 to 918 ms in the surviving sites (6 shards, 1,500 to 2,000 reads/s).

## Any key at any router

With several client machines, each used to read only the keys that it writes, so a site's routers cached a third of the keys. Now every machine reads every key. The price is that
only the owner can check a row's staleness and upper bound. Exchanging acknowledgements between machines would need synchronized clocks and a network protocol; `--read-keys owned` keeps the full check instead.

## Loading

| Batches, 256 shards, 1 million buyers | Time | Server CPU |
|---|---|---|
| 8,000 consecutive keys, so 31 rows on each shard; 12 connections | 33 s | 252 s |
| About 1,000 rows of one shard; 48 connections | 14 s | 159 s |

The two changes were not measured apart. Another 4 million buyers took 51 s, or 157,000 rows/s, while the generator used about half a core. 60 million were not loaded.

## Pacing and thread count at 200,000 reads/s

On the quiet 32-core machine, 256 shards on twelve nodes, three runs each. The cluster was saturated in every window, so these figures are for full batches, and are a lower bound.
Windows in which most requests timed out are left out.

| Sleep | Requests/s per thread | Generator CPU per read, µs |
|---|---|---|
| 100 µs (kept) | 16,000 (kept) | 26.9, 33.7, 33.4 |
| 300 µs | 16,000 | 31.9, 32.6, 33.8 |
| 100 µs | 32,000 | 29.5, 31.4 |
| 300 µs | 32,000 | 29.3 |

The guess that wake-ups dominate was wrong: no setting leaves the range of the default. A profile on the busy machine, also with full batches, has 43% in the kernel, 19% in Netty,
and 31% in the generator's own code, where no method has over 6%. Reaching 20 µs needs fewer system calls and a client without Netty's pipeline, not other settings.

## The pool's wait, retries and the account

A request could spend its whole 10 s timeout in the pool's queue. Above capacity each then got its connection just before the deadline, and no answer counted. With HikariCP on one shard at three times
capacity, no answer came within 2 s with a pool wait of 30 s or 2 s, and all of 677 to 921 a second did with 250 ms. So `--pool-wait` is 250 ms, and the manual advises the same.
**That gain is the client's**, so older releases must be measured with this generator too.

| Choice | Why |
|---|---|
| The wait starts when the request enters the pool, not at its intended start | A generator that is behind would otherwise fail requests for which a connection is idle. Latency still runs from the intended start |
| A retry after 9002 is a new request, and the refused attempt stays refused | A refusal counts as infinite latency. Merging the attempts would hide it |
| The manual allows two retries after 9002, and still 100 attempts in all | Conflicts and failovers need more than two, and add no load to a saturated process |
| Every run has its own account without administrator rights | `root` skips privilege checks, so a path that served only `root` would have looked like a gain |

`ScenarioIT`, `DeploymentIT` and the older tests of `BenchIT` pass `--pool-wait=10s`, and `demo` and `BenchmarkOptions.createDefault` wait as long as the request timeout, so their workloads are unchanged. `ClientFailoverIT` does not set `connectionTimeout`.

The generator's cost was not lowered: it took 30 to 33 µs per read with full loops, against a goal of 25. A profile under overload had 31% in `send`, 12% in `recv`, 5% in `epoll_wait`, and no other method above 3%.
At that cost 24,000 requests/s fill a thread by over 80%, so a thread now gets at most 20,000, which gives 15 threads at 300,000 reads/s. That rate was not run with this change.
