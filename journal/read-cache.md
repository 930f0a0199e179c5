# Caching point reads in the router

## Problem

A point read crosses two network hops, and MariaDB's crosses one. With sysbench on 4 server cores the baseline gave
15,000 reads per CPU second against MariaDB's 33,700. A profile put 43 µs per read in the nodes (idle cost included),
nearly half of a replica's time in RocksDB, and 34 µs in the router.

## Options

| Option | Result |
|---|---|
| A row cache in the node, in front of JNI | Kept. Each read gets two keys, the table's guard and the row |
| Merge identical reads in flight | Not built: a read is in flight for 0.3 ms, so only the hottest few keys would merge |
| Nodes push changed keys to every router | Not built: at 256 shards it costs every router the whole write stream, read or not |
| **The router asks for a shard's changes when its cut passes what it knows** | Kept |

## How it stays correct

A result computed at cut R holds at cut C if none of its keys changed between them. The node returns the hashes of the
keys that a read touched, and on request the hashes and positions of all changes up to its resolved position. That
request passes the same gate as a read, with a 4 s bound, and the router trusts the answer for 0.8 s of its own monotonic
clock. A hash collision can only cause a miss. At first a shard's changes were fetched at most once in 16 reads, so a shard that
is seldom read cost at most 6% more.

One trap: the freshness floor of one copy must not be combined with the further-reaching change list of another. The first
may still have an old transaction in doubt that the second has resolved above that floor.

Records live in a ring of 256 KiB arrays, not as objects, so that 256 MiB of cache adds nothing to a collection's marking.

## Numbers

sysbench, Zipf keys, 1,000,000 rows, 128 connections, 4 server cores; single runs on one virtual machine.

| Step | Reads per CPU second | Node µs per read |
|---|---|---|
| No cache, 1 router thread | 13,100 | 43 |
| Both caches and closures, 1 thread | 17,000 | 22 |
| The same, 3 threads | 39,800 to 40,000 | 5 |
| One result store for all threads, not one each | 38,100 to 39,000 | 4 to 5 |

The second row disappointed me: the cache worked, and the router's time did not move. See `read-path.md`. Sharing the
store gained nothing here, since a third of the cache already held the hot rows. It stays because a router has a thread per
core, and 32 private caches of 8 MiB would not.

In the marketplace mix the hit rate is only 50 to 54%, because the keys that are read most are also written most.

## The simulator did not test it at first

It had 3 hits in 500 seeds, because every simulated request had unique arguments. With repeated reads it has about 30 a
seed, and catches all five faults planted in the cache.

## The cache grew without its working set

At 8,000 reads/s on 8 shards, a router's live heap was 89, 160 and 232 MiB after 4, 8 and 12 minutes. It was bounded by the
cache's size, but nearly all of it was superseded results for hot rows. A value of equal length is now replaced in place.
That slowed the growth from 18 to 10 MiB a minute; the rest is rows read for the first time or changed in length.

## One change window per router

At 256 shards only 16% of shard reads hit. Each event loop had its own windows, saw 20 to 50 reads of a shard per second, and
could refresh once in 16 reads, so its window was nearly always behind the cut. `ChangeIndex` now belongs to the router: a window
is an immutable record, published after the table that it covers. Three smaller changes came with it:

- A window reaches up to 200 ms beyond the site cut, and the table keeps only a key's last change, so a change that no reader could
  see yet invalidated the result. Changes above the site cut now wait in a short list.
- Reads prefer the first local replica, so that a refresh shares a packet with the miss that caused it. A refresh is then cheap
  enough for once in 8 reads.
- The one table has four times the buckets of each former one.

With 32 loops per router and 1,560 reads/s per shard, the four together raised the hit rate from 29% to 53%, and cut the packets
from routers to nodes by a third. I did not measure them apart.

## One request per node, not per shard

At 100,000 reads/s the cache answered 67% of shard reads on 4 shards, 43% on 256 and 26% on 1,024. A shard's window was refreshed
once in 8 of its reads, so on a large cluster it was usually behind the cut, and the refreshes were 12% of all node requests.

`ChangePoller` now runs on whichever loop first has a read, and stops 250 ms after the last one. Each period it sends a node one
`GetChanges` for all shards assigned to that node. The node answers at once, with the same list per shard as before, so the rules
above are unchanged. A replica that is absent, not fresh or below the site cut lists nothing, and its shard moves to another one,
as it does when a reply takes 150 ms. The limit of one request per 8 reads now applies to a node. It keeps one replica per node
and low read rates from paying for an exchange in every period.

Marketplace mix, 12,000 reads/s for 30 s, 20,000 buyers, six nodes. The hit rate is that of the last 15 s. The machine was overloaded
by other work, so these runs say nothing about CPU or latency.

| Shards | Design | Hits | Requests for changes | Reads on nodes |
|---|---|---|---|---|
| 256 | Per shard | 21%, 22% | not counted, 58,377 | 425,790, 423,811 |
| 256 | Per node, 15 ms | 59%, 63% | 9,062, 10,528 | 268,449, 247,954 |
| 4 | Per shard | 66% | 15,373 | 208,305 |
| 4 | Per node, 15 ms | 60% | 10,236 | 221,985 |
| 4 | Per node, 5 ms | 71% | 24,753 | 194,275 |

I expected a fixed period to do, since the site cut moves only every 25 ms. It lost on 4 shards, probably because many cuts follow
the router's own writes, for which the old request waited on the replica. So the period became 60 µs per polled shard, between 5 and 20 ms, and after [a timed run](shared-nodes.md) 80 µs, up to 100 ms.

Counted from the code, a polled shard without changes costs the router 5 existing objects and 3 new ones (cursor, list, window), and
the node about 12 existing ones (state, log, proofs, versions) and 4 new ones, for about 37 bytes on the wire. A shard whose window
is 60 ms ahead of the router's latest cut is skipped. Ranking replicas touches far more, so an assignment lasts 500 ms.

Not built: a push from nodes, which saves the request but needs subscriptions and an echoed clock stamp for the proof; and a flat table of
each shard's closed position and last change on the node, which would cut its objects per unchanged shard to one.
