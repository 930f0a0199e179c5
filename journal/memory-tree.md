# One tree of memory budgets

## Problem

Each budget of a node was a fraction of the heap, chosen alone, in one of four modules. They added up to over 140%, without the log's cache and the command that is being decoded.

## Options

They were calculated, not run.

| Option | Verdict |
|---|---|
| Halve every budget in the same heap | 25,000 writes/s of 1 KB need about 175 MB of history, and would get 128. Cross-shard transactions would be limited to 32 MiB, against the manual |
| Keep history and transactions, and shrink the rest | What a follower cannot refuse already takes three quarters of 2 GiB |
| Let refusable budgets share one pool | A full pool would refuse all of them at once, and several earlier bugs were one budget starving another |
| Halve the fractions, and double the default heap limit | Chosen. The default limits stay, except that for waiting reads, which is halved to 32,768 |

`NodeMemory` divides the heap, and `MemoryTree` refuses children that exceed their parent. The budgets take 81% of the default heap, and at most 87.5% of a smaller one.

## Cost

A node with an explicit `-Xmx` has half of its former budgets. Below 2 GiB, a transaction may take 1/32 of the heap on a shard, instead of an eighth and at most 64 MiB.
The former limits do not fit. In sixteenths of the heap, of which 14 may be assigned, they would need 23.5 up to 512 MiB, 16.5 at 2 GiB and 15.5 at 4 GiB, for decoding, open transactions and PREPAREs.
The manual's upgrade steps give the `-Xmx` that keeps them.

The tree first divided `Runtime.maxMemory`, which omits a survivor space of the serial collector. A node with one replica then allowed less than 64 MiB by default. It now divides `-Xmx`.

The mix, on 16 shards at 6,000 reads/s with all processes on three cores of a busy machine, in alternating runs. The first build has the former heap, fractions, index format, cache shards, compaction settings and row cache admission:

| | `-Xmx2g`, former settings | `-Xmx4g` |
|---|---|---|
| Reads per CPU second | 2,529; 2,603; 2,399 | 2,581; 2,305; 2,644 |
| Mean resident MiB of a node | 430; 441; 433 | 457; 482; 460 |

The difference in CPU is within the noise, and a node takes 7% more memory. Higher rates were not compared; there the collector may use more of the larger heap.

## What the tree does not bound

- It counts capacities. A `MemoryBudget` can reach 1.5 times its capacity, because each replica keeps half of an equal share.
- History counts twice its budget, at which primaries admit no write. A follower evicts unconditionally only at three times.
- Overlays count once, but each kind of snapshot has that budget.
- The row cache's index, up to 64 MiB of unsynced log entries, the buffers of copies that are sent, and one oversized request are left to the free eighth.

Routers have [their own tree](router-memory-tree.md).
