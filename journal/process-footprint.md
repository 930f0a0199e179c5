# The footprint of a process

## Problem

Every copy is its own JVM: 23 processes in the default local cluster, which must start on 2 cores, and 1,280 at full size.
The flags must keep the optimizing compiler, because the same processes are benchmarked.

All figures are from a shared 32-core virtual machine whose load average was 35 to 85, so times are inflated. JDK 25.0.3.

## Start-up

`cluster up --shards 2`, three alternating runs of each variant. The last two columns are the mean of the ten nodes when the
command returned. All variants use the serial collector, compact headers, one malloc arena and a RocksDB library that the build
has extracted.

| Variant | Wall time | CPU per node | Private memory per node |
|---|---|---|---|
| No cache | 8.1, 7.1, 7.2 s | 3.4 to 3.8 s | 68 MiB |
| Ahead-of-time cache | 5.1, 4.6, 4.5 s | 1.7 to 1.8 s | 74 MiB |
| The cache, with `ArchiveRelocationMode=0` | 4.5, 4.2, 4.8 s | 1.6 to 1.8 s | 56 MiB |

The cache was expected to save memory and at first cost some. The JVM maps it at a random address and patches its pointers,
which makes the pages private. Nodes now map it at its preferred address. Routers, which face clients and are few, keep the
random one. 18 MiB of the cache is still written by each node.

The training run is a whole one-shard cluster in one JVM. It and the dump take about 8 s, once per build. The cache's name is a
checksum of the project's jars and the JDK's release file, so correctness does not rest on the JVM noticing a changed jar.

Pinned to two cores that other work also used, the first `cluster up --shards 4` took 43 s including the cache, with no
election after the first. The launcher starts at most two JVMs per core at once. Integration tests add
`-XX:TieredStopAtLevel=1`.

## Bug: the heap grew to its maximum

Under a steady 8,000 reads/s, a node's heap rose by 1 MiB every few seconds with no full collection. The assumption was that
the serial collector collects the old generation before expanding it. A program with 22 MiB of live arrays and `-Xmx1g` shows
that it does not:

| Collector | Largest heap |
|---|---|
| Serial | 1,013 MiB |
| Parallel, one thread | 1,018 MiB |
| G1, one thread | 1,024 MiB |

A smaller `-Xmx` would also shrink the version history and the largest transaction. Instead each process checks its old
generation once a second, and collects it above 1.5 times its last live size plus 16 MiB. With about 30 MiB live, that pause took
70 to 80 ms of CPU, well inside the 800 ms lease. It grows with the live size, so a node with a heap of several GiB should use a
concurrent collector, for which the check turns itself off.

The growth was garbage and not a leak: at 90 and 160 s of a run at 4,000 reads/s, the live heap of a primary was 15.3 and 15.2 MB,
of a replica 16.0 and 15.4 MB, and of a router 10.3 and 10.4 MB.

## Start-up with TLS

A slow start prolongs every outage ([power-loss.md](power-loss.md)). CPU seconds until a process listens, with TLS, alternating three
times on a busy machine: a node took 4.2 to 4.4 and takes 2.2 to 2.9; a router took 5.6 to 6.0 and takes 3.1 to 3.6. Three changes gave that:

| Change | Alone, in CPU seconds until 1 s after listening |
|---|---|
| The JDK decodes PKCS #8 keys, so Netty does not load Bouncy Castle | Router 6.1 to 7.0, then 5.3 to 5.5. No gain on a node, against the profile's prediction |
| The startup cache is trained with TLS | Node 4.0 to 4.3, then 3.5 to 4.1; router 4.8 to 5.4. A node loads about 260 classes from outside the cache instead of 2,000 |
| A server builds no model of the other subcommands, and the training run issues its certificates in another JVM | Lost in the machine's noise. The class-load log had shown 0.45 s and 0.15 s for them |

Issuing the certificates inside the training JVM was a mistake: the cache then names three Bouncy Castle classes, and each start verifies two signed jars to load them.

## Router pauses

A router's young collections took 30 to 61 ms, copying the same 10 MiB of connection state each time. With a tenuring
threshold of 1, the last four of a 200 s run took 1.2 to 3.0 ms.

## Idle cost

On an idle 4-shard cluster with injected links, a replica used 41 ms of CPU per second in 220 wake-ups, a primary 49 ms without
its compiler threads, and a router 73 ms. The wake-ups come from the primary's empty entry every 50 ms, its fsync, the reports that follow, and the
timer of the injected link. `replication-cpu.md` and `idle-cost.md` reduce this.

## JVM options for a node that mostly sleeps

Pairs of 2-shard clusters side by side, at about 300 reads/s and 100 writes/s per node, 3 to 4 minutes after their start.

| Options | Event loop, µs per wake-up | Default in the same run | Verdict |
|---|---|---|---|
| Transparent huge pages | 110; 137 | 122; 153 | Kept. Private memory under load was 253 MiB against 251 |
| Only the first compiler | 217 | 122 | I expected smaller code to win with cold caches. It does not |
| Huge pages and less inlining | 147 | 137 with huge pages | Compiling took 4.8 s instead of 8.0 s per node, which the slower code uses up in 15 minutes |
| That, and compiling four times earlier | 146 | 137 | No gain |
