# The benchmark client

## Problem

`bench` must check every answer, at up to 400,000 reads/s from several machines, for many minutes, with many writers on
the same Zipf-hot row. Recording a history and checking it afterwards needs about 240 million entries for ten minutes.

## Knowing the right answer for a hot row

| Option | Outcome |
|---|---|
| One write in flight per key, so the client knows each version | Rejected on paper: at 40 to 80 ms a write, a key takes 12 to 25 writes/s, and the hottest needs about 700 at full size. It would also hide the hot row from the server |
| The client picks the version: `... SET version = ? WHERE version < ?` | Rejected on paper: writes from remote sites arrive late and change nothing, so hot writes would be cheaper than real ones |
| `version = version + 1`, and count | Chosen |

With counting, the client never learns which version its own update made, and does not need to. After n
acknowledgements the version is at least n, and it is at most the number sent and not refused. The time of the n-th
acknowledgement gives both the 5 s check and the staleness figure. An unknown outcome only widens the interval. The
same count finds lost updates and writes applied twice. The cost: the checks on a row are weaker by one for each of its
updates that was in flight, or had an unknown outcome and was applied.

Counting needs one writer process per key. If all machines read all keys, each could check the freshness of only 1/N of
its reads. So reads are partitioned too: machine i takes the Zipf ranks congruent to i, at a rate proportional to
their mass. The union is still one Zipf distribution. The price is that, with `--site`, a hot key is read in one site
only, which is harder on its replicas than real traffic.

## Cross-shard transactions

A sum over all accounts is the usual atomicity check, but it does not fit a transaction of 4 keys. Instead every
read-only transaction reads the two rows of one payment or refund that started in the last second, first and last. That
concentrates the check on transactions that are in flight or in doubt.

One balance row per seller cannot work. Its lock is held from the UPDATE through PREPARE to RESOLVE, 120 to 160 ms by
estimate when the router and primary are in different sites, and the hottest seller gets about 60 payments/s at full
size. Hence 32 balance rows per seller and append-only credits and debits.

## Reading the mix

"A read is one SELECT" and "10% of reads are transactions" do not compose. We take the harder reading: 10% of read
*requests* are transactions (3.2 SELECTs on average), while the rate, the 16:1 ratio and the token share count SELECTs.

## The generator

There is no dispatcher and no queue. The clients of one class and site share one atomic "last arrival time"; an idle
client adds an exponential gap, sleeps until then and sends. When all are busy the schedule falls behind real time, and
that lag is the queueing delay.

Client cores against one MariaDB 10.11 on loopback, 200,000 buyers, 10 s, one run each, on a shared 32-core machine
whose load average was between 6 and 28. 100,000 reads/s is about 133,000 round trips/s.

| Threads | 10,000 reads/s | 100,000 reads/s |
|---|---|---|
| Virtual, 32 carriers (the default) | 4.5 (Connector/J) | 6.8 |
| Virtual, 4 carriers | 2.2 | 5.0; 4.3 with half the connections |
| Virtual, 4 carriers, `jdk.pollerMode=1` | | 5.5 |
| One platform thread per connection | 1.3 | 6.9 with half the connections |

The guess that virtual threads are cheap at any rate was wrong: most of their cost at a low rate went away with the idle
carriers. We keep them, because 100,000 reads/s needs 4,500 connections, and size the carrier pool from the rate. At
100,000 reads/s, `perf` put 61% of the client's time in the kernel and about 1% in the version check. In all of those
runs requests queued (p50 from 35 ms to 6 s); we did not separate MariaDB's share of that from the client's.
A non-blocking client with its own protocol code would be cheaper, but would no longer test the real drivers.

MariaDB Connector/J 4.0.0 refuses a server without TLS unless `sslMode=disable` is given.
