# Reading a router's own writes

## Problem

An INSERT on one pooled connection was missed by a SELECT on another in 200 of 200 tries, because the read ran at the site cut, about
150 ms old. An application that is correct on MySQL does not pass tokens between the connections of one pool.

## What the router remembers

A commit's reply carries the hashes of up to 256 written keys. The router keeps the highest commit position by key hash, by shard and
overall, in a table of 1 MiB that all its event loops share. A larger write, or an outcome learned by a status query, counts for every key of its shard.

| Statement | Its cut covers |
|---|---|
| Autocommit point read or key list | The writes of its keys |
| Any other autocommit query | The writes of its shards |
| A transaction | All writes |

Nothing is removed from the table: a position has no effect once the site cut has passed it. That removes two bugs that the model found in
designs that forget, and needs no lock. A forced recovery leaves the table alone, since a position only raises a cut and says nothing about data.
A point read's key is predicted from its arguments, and then checked against the keys that the reply names, which include the table's guard.
Scans could be tracked by table too; that was not built.

## When to raise

In a failover no policy keeps the guarantee, token order and the latency of all statements together. Two were built, and compared in the simulator:
4 shards, 40 ms links, 1,000 point reads/s on 40 connections that keep their tokens, 62 writes/s through the same router, 64 keys with a Zipf-like skew, 6 s,
and one run each. The fault pauses another site after 2 s. No read failed.

| Policy | No fault: p99, maximum in ms | Site loss: p99, maximum in ms | Reads over 100 ms in the site loss |
|---|---|---|---|
| **Raise at once (chosen)** | 1.0, 29 | 613, 896 | 585 |
| Wait until every shard has closed the write (`-Dcellgate.raiseWhenClosed=true`) | 40, 85 | 116, 335 | 77 |

Waiting misses the p99 of 10 ms all the time, and would wait for the slowest of 256 shards. Raising at once costs about a second per
failover: a read that begins before the router has detected it can raise its connection's token above the failed shard. Delaying each
acknowledgement until the site cut covers it was not built, since it adds the age of the site cut to every write.

In a failover, cuts once rose only to the failed shard's closed position, so reads missed writes. Now they always rise, and acknowledgements wait while a shard stalls:
see [W3](bugs/W3-read-misses-router-write-in-failover.md).

## A rejected option: yield only while a shard has no primary

This was built in parallel with W3's fix. It lost because reads still miss writes in a failover.

The first rule was a stall: a shard's closed position had stood still for 200 ms with no report from its primary, or for 1 s with reports.
Cuts then rose only to that position. At a load average of 250, with no fault and no election, two reads missed their router's write. The router's log
shows shards 1.4 s and more behind in those seconds. The rule inferred a failover from slowness, and a scenario that delays one shard's apply by 3 s reproduces the miss.

In this option each replica reports whether it holds a lease, or is connected to a primary that it has heard within a lease length. The guarantee yields only if a
majority is down or says no, and no replica reports a lease. A killed primary is still recognized within 400 ms. A silent one takes 800 ms instead of 400,
because until then it cannot be told from a slow one. A reader whose token is already ahead of the failed shard gains nothing by yielding, and no longer does.

A restart had the same flaw, uncounted: after 2 s the router accepted a start cut that lacked a slow primary's answer. It now serves strong reads until
the round is complete, or until the staleness bound covers everything from before its start.

## A wrong guess: the cache

I expected that only hot keys and transactions would miss the cache. But a connection reads a hot key every few statements, so its token is nearly always about as
new as the router's last write. Change windows ended at the resolved position, which cross-shard writes hold back. At 100,000 reads/s on 4 shards the
hit rate fell from 75% to 10 to 12%, and reads per CPU second by 17%.

Windows now end at the closed position, and list the keys that are in doubt. The request for changes names the router's last write, and
the replica answers when it has closed that, so one such request is usually waiting. The limit of one request in 8 reads stays.

| Version | Hits with 2 shards at 12,000 reads/s, one run each |
|---|---|
| 711bf83 | 68.7% |
| Cuts raised, windows end at the resolved position | 28.1% |
| Windows end at the closed position | 64.5% |

The machine was too busy to compare CPU time. A shard that a router reads only a few hundred times a second refreshes too seldom to keep up; that needs one stream of changes per node.
