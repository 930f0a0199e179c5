# A node on several cores

A node had one event loop. On a quiet machine of 32 cores, six node loops were 90% busy at 180,000 reads/s, and at 250,000 with experimental savings.
More nodes are no answer: at 60,000 reads/s, 24 cost 2.2 times the CPU of six. A thread that has slept for a millisecond has cold caches, so the cost is per start of a thread or code path.
One RocksDB `get` took 138 µs alone after such a sleep, 34 µs in batches of 64, and 15 µs continuously. A second thread must therefore get large batches, and only when one is not enough.

The node must also open the data of 1750bcff, run beside it, and roll back to it.

## Options

Only the last was built. The figures of the first two are from earlier experiments, and the others were compared by reading the code.

| Option | For | Against |
|---|---|---|
| Twelve processes | No code | Each pays for passes, syncs, sockets and compilation with half the batch: 5.3 to 5.6 cores where six used 3.3 to 4.4 |
| Stages: sockets, decoding and RocksDB on other threads | No replica changes threads | They are 35% of a saturated loop, so the gain is at most 1.55 times |
| Independent loops with a log each | Nothing is shared | A sync per loop; new files, so no rollback; a migration whenever the count changes |
| Independent loops that exchange messages with a network stage and a log stage | Scales furthest. A long task delays one partition | Every request crosses threads twice, and each crossing is a start or a tick. All that spans replicas becomes a protocol: the log's writer, purger and archive, clock alarms, health, closed-position batches, reports, change lists, copies, 29 budgets and every admin request |
| Independent loops under a read-write lock | Code that spans replicas stays | About 1,000 exclusive sections a second, each of which stops and wakes every thread |
| A parallel loop over each queue's slice | No partitions; one scheduler | Six barriers per write cycle, each for 100 to 700 µs of work |
| **One loop that runs its partitions in fork-join phases** | Code that spans replicas stays as it is. No crossing below a core's load. The wire and the files do not change | The serial part bounds the gain. A thread that loses its core delays the whole phase |

## How it works

`PartitionedLoop` wraps the node's loop. Each replica belongs to a `Partition`, which has its own queues of reads, statements and applies, and its own row cache.
Replicas get their partitions in turn when they start. Nothing stored depends on that, so a node restarts with any count.

Sockets, decoding, timers, the log and admin requests run on the loop's thread, *exclusively*: no partition runs meanwhile. While one core is enough, the partitions' tasks run directly, in the order of an undivided loop.
Once they take over half of the time, or 2 ms in a row, they are queued instead. A leaky bucket decides that after each task. A *phase* then runs each partition's queue until it is empty, so one start covers a message, its poll, the apply and the replies.

The loop runs the partitions itself, one after another, unless it expects the rest to take at least 1.4 ms. It then wakes one thread per 0.7 ms, and all take partitions until none is left.
The expectation is the mean of earlier phases with a similar number of tasks, corrected after each partition. More load makes passes longer, and a longer pass gets more threads at once.
A thread that is slow to wake finds nothing left, and delays nobody.

In a parallel phase the node's state is read-only, with three exceptions.

| Mechanism | For |
|---|---|
| `emitOutput`: runs at the end of the phase, in order | Messages, which `PartitionedNetwork` encodes in the phase; timers; the rollback-detection record, which so still precedes each acknowledgement |
| `runExclusively`: runs after all outputs | The log's queue, poll requests, disk reads, reports, closed-position batches, the release of a permit, clock alarms |
| `@ThreadSafe`: a lock or an atomic | Budgets and rate limits, which must answer at once. They stay node-wide. Only the row cache and the 65,536 queued reads are divided |

A clock step that a replica finds in a parallel phase pauses that replica at once, and raises the node's alarm at the end of the phase. Every other replica checks the clocks before it acts, as it did before.
A partition that is stuck stops the whole node, which then renews no lease.

With one partition there are no phases, and every call goes to the loop as before.

## Finding races

No order of the partitions differs from real threads, as long as they keep those rules. So the simulator runs a phase's partitions one by one in a random order, and checks the rules separately:
`RaceDetector` copies the heap before a partition runs, and fails the seed when two partitions have changed one field that is not `@ThreadSafe`, even in different phases.
It does not see static fields, native memory, or a field that one partition changes and another only reads. `PartitionStressTest` and `NodeThreadsIT` run real threads.


The scenario tests ran once with two or three partitions and the detector, which reported nothing. The fields that phases changed in the first 39 classes belong to about 90 classes, each of one replica or one partition.
One test failed: it queues 60,000 reads on one replica, and a partition refuses what exceeds its part of the node's queue. The first version passed 3,000 seeds with partitions, and 300 more with the detector. The landed one passed 2,400, and 130 with the detector.

Eight classes of replication tests also ran with every poll in a parallel phase. Three tests failed, and an expected failure passed. Those three depend on their seed: with 20 seeds, they failed 7, 2 and 11 times on an undivided loop, and 6, 1 and 10 times with phases.
Four mutants break the rules above, and a test catches each. No test was removed. `SeedRunTest`'s seeds with shared nodes now draw one to three partitions, which changes their schedules.

## Beside 1750bcff

1750bcff created and loaded a cluster of 20 shards. Four of its six nodes then restarted with four partitions and every phase parallel. That release's `verify` passed for 45 s, with cut-off sites and paused primaries.
The four then ran 1750bcff again, and its `bench` reconciled the data.

The same `verify` failed twice for low availability, with no wrong answer, on four cores that a dozen other busy processes shared. It was not run there without partitions.
On eight cores of its own, a later build ran 110 s of random faults, which restarted the whole cluster three times. No answer was wrong, but it missed the 80% of writes that `verify` expects:
73% of autocommit writes were served with every phase parallel, and 76% with one loop.

## The first version always used phases

One run each on a quiet machine of 32 cores: 256 shards, six nodes, 2,000,000 buyers, 12 s after a warmup of 25 s. Both builds lack the row cache outside the heap and the write cycle.

| Reads/s | Build | Node loops | Helpers | Routers' loops | Point read p50; p99, ms |
|---|---|---|---|---|---|
| 180,000 | One loop | 5.17 cores, the busiest 0.89 | | 8.72 | 3.6; 16.2 |
| 180,000 | Eight partitions | 5.23, 0.88 | 0.51 | 8.79 | 3.5; 13.3 |
| 240,000 | Eight partitions | 4.81, 0.82 | 1.74 | 10.88, saturated | 13; 241 |

So the nodes carried a third more than one loop could, on 6.6 cores, but paid 11% more where one loop still sufficed. Two likely causes were removed together, without measuring either:
each partition had its own copies of the decoded programs, and a serial phase went through the code of messages, polls, applies and reads eight times instead of once. The programs are now shared, and tasks run directly below half a core.

In a profile of one saturated node at 36,000 reads/s, on a slower machine, 64% of the loop's time was in partitions. That bounds the gain at 1.9 times with four threads, and 2.3 with eight.

## On a host without idle cores

Three nodes with one loop ran beside three with eight partitions, and then they changed roles. The whole cluster and its generator shared eight slow cores: 256 shards, 300,000 buyers, 25,000 reads/s.
Cores are those of three loops and their helpers, for 12 s. Reads are those that the three nodes served in the whole run, and routers send more to faster nodes.

| Build | Point read p50, ms | Cores: one loop; partitions | Thousands of reads: one loop; partitions | Parallel phases per node |
|---|---|---|---|---|
| Direct below half a core | 13.1 | 1.28; 1.25 | 380; 301 | 3,300 to 4,200 |
| | 8.4 | 1.25; 1.27 | 383; 313 | 3,300 to 4,400 |
| With the penalty | 4.4 | 1.23; 1.24 | 338; 331 | 1,900 to 2,700 |
| | 2.9 | 1.16; 1.21 | 323; 314 | 1,200 to 2,100 |

Tasks are timed by the wall clock, so waits for a core made a load of 0.4 cores look like more. Two thirds of the work ran in phases, whose helpers woke late or lost their cores, and the routers avoided those nodes.
Now each phase that helpers have not shortened by a tenth raises the work that the next helper needs, up to eight times. The helpers' CPU fell from about 0.05 cores to 0.014 and less.
The machine was also faster in the last two runs, as their medians show, so they do not prove that the penalty evened out the reads. After the load, both kinds of node used the same CPU, within 1%.

Timing tasks by their CPU time would also avoid this. It costs a system call per task, and would leave a loop alone that loses a third of its time to the hypervisor while other cores are idle, as those of an earlier run on 48 machines did.

## What limits it

In a profile of one node in the first of those runs, half of the loop's and helpers' time was in partitions. The share should rise with the load, since much of the rest is per pass.

| Outside the partitions | Share | What could move it |
|---|---|---|
| Writing to sockets; reading and polling them | 11%; 9% | Sockets on the loop's thread *during* a phase, with queues that change sides at its end |
| Decoding and holding peers' messages and closed positions | 6% | Decoding in the partition |
| The log | 4% | |
| Change lists for the routers' caches | 2% | One task per partition |
| Decoding and queueing requests | 2% | |
| Waking helpers, and the end of phases | 3% | |

Phases begin when partitions take half of the time. If they are only half of the loop's work, it is nearly saturated by then. `NettyEventLoop.getBusyNanos` would be the better signal; neither it nor another threshold was measured.
The count of 8 and the 0.7 ms per thread were not tuned either.

## The question for many machines

48 nodes and 18 routers spent 57 cores on 100,000 reads/s and 87 on 341,000. About 45 of those did not depend on the load. Do twelve nodes of 8 cores hold 400,000 reads/s and 25,000 writes/s, with TLS and 60 million buyers, on 45 cores?
One machine cannot answer that: it has no tunnels, no hosts that lose their cores to a hypervisor, and too few cores for the generators. A phase waits for its slowest thread, so stolen time may cost it more than it costs one loop.
`benchmarks/multi_host/run-step` runs each generator beside its router, and `host_table.py` prints the time of each host's threads.
