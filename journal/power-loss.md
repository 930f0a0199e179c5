# The power-loss run that failed

## Problem

The first power-loss run on separate machines lost nothing, but reported `LOW_AVAILABILITY` (64 to 72%) and `LONG_OUTAGE` (37 s).
It was then repeated with fewer, wider-spaced losses, and passed. That changed the test instead of explaining the failure, so a
model that had written neither the system nor that run repeated the original.

## What had to be reconstructed

The record gives three 4-core servers with TLS and 3 shards, five minutes, three losses of all machines and three of one site, and
that the last site loss came while the copies were unverified. Its 313,103 operations imply `--rate 1000`. The seed, the times and
the history were not kept. These times were chosen once, before the first run:

| Time | Loss | Power returns after |
|---|---|---|
| 30 s, 110 s | One site | 10 s |
| 70 s, 150 s, 220 s | All machines | 2 s |
| 240 s in run A | One site | 10 s |

In A the cluster had recovered 2 s before the last loss, so run B moved that loss to 232 s, when the copies were still unverified.

| Run, at 2534731 | Operations | Available, by kind | Longest write outage | Other anomalies | Result |
|---|---|---|---|---|---|
| A | 314,730 | 64 to 83% | 20.0 s | None | Failed |
| B | 314,339 | 59 to 77% | 38.0 s | None | Failed, like the original |

## Judgement

**The test was wrong to count time without power.** The 30 s limit is promised for the loss of one site. In B, no promise covers the
interval from the loss of all machines until the last site ran again. After a reboot no copy can prove that its disk is current, so
a shard needs all five ([old-and-empty-disks.md](old-and-empty-disks.md)). Serving with three would give up the protection against
a restored disk. A run with `--data-dir` already excuses such intervals; with `--config` the checker did not know of them.

**The system was slow to start.** `cluster start` took 9 to 16 s for six processes on four cores, and 8 to 11 s with no clients.
Writes resumed within about 2 s of its return. The guess was the scan of each 135 MB log, but that took 0.4 s. In a profile, 253 of
about 370 samples of a node's main thread were in loading TLS keys: Netty parses PEM files with Bouncy Castle when that is on the class path, so
every process verified its signed jar and loaded 777 of its classes. The startup cache was also trained without TLS.

**An index build blocked writers.** Four of twelve builds ran for over 15 s, and meanwhile 30 to 80 of 260 writes/s reached the 5 s
lock timeout. Two of them began with no fault in progress. A backfill transaction kept up to 256 row locks while it queued for a hot row.

## The replacement

The schedule, rate and limits stay those of B. `verify check --fault-log` takes the operator's record of the faults, and applies the
rule of `--data-dir` runs: from a loss until the processes run again, that site's clients are excused. This is less demanding than
excusing nothing, and cannot see a slow start, so the same history is also checked with intervals that end when power returns.

| Excused | A: available, outage | B: available, outage |
|---|---|---|
| Nothing | 64 to 83%, 20.0 s: failed | 59 to 77%, 38.0 s: failed |
| Until power returns | 73 to 86%, 15.0 s: failed | 72 to 85%, 17.7 s: failed |
| Until the processes run | 89 to 99%, 1.5 s: passed | 93 to 100%, 2.2 s: passed |

The two histories predate the start time in the header, which was added from the last acknowledgement before a loss, to about 0.5 s.

A second model checked this change. Its verdict was that "until the processes run" is not as strict, since it hides a slow start, so
"until power returns" is the replacement.

## After the fixes

The JDK now decodes TLS keys, the startup cache is trained with TLS, and a backfill batch splits instead of queueing. The runs measure these
and other changes together. Each had new machines and, unlike B, a new cluster with short logs.

| Schedule B | `cluster start` | Lock timeouts | Nothing excused | Until power returns | Until the processes run |
|---|---|---|---|---|---|
| 2534731 | 10 to 16 s | 1,784 | 59 to 77%, 38.0 s: failed | 72 to 85%, 17.7 s: **failed** | 93 to 100%, 2.2 s |
| 979d15e | 6 to 13 s | 568 | 70 to 83%, 33.0 s: failed | 86 to 91%, 11.5 s: passed | 94 to 99%, 1.2 s |
| 29f53d7 | 5 to 9 s | 125 | 78 to 90%, 12.3 s: failed | 87 to 92%, 9.9 s: passed | 96 to 98%, 1.2 s |
| ff98984, seed 3005 | 6 to 13 s | 837 | 72 to 84%, 31.0 s: failed | 87 to 91%, 10.6 s: passed | 95 to 98%, 1.4 s |
| 71d2cb2, seed 3105, after two other runs on its cluster | 6 to 9 s | 257 | 80 to 90%, 14.4 s: passed | 89 to 92%, 11.6 s: passed | 96 to 98%, 1.6 s |

At 29f53d7 and 71d2cb2 every process had started before the last site loss. The other three runs lost that site while copies were unverified, so their
last two losses count as one. Counted apart, which excuses only seconds without power, ff98984 has 81 to 86% and 16.0 s, and passes too.
The last two rows ran on the same machines, and differ in one start that took 12.8 s. That is chance, not the change between their commits.
No run had any other anomaly.
