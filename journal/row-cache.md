# Fewer and cheaper reads of RocksDB

## Problem

On a node, a read cost 10 µs from the row cache, 57 more from RocksDB's block cache, and about 90 more from the page cache. Routers cache the hot rows, so a node gets the long tail:
in the mix on 1,000,000 buyers, 21% of its reads were loaded on another thread. Most were first reads of a row, which no size of a cache prevents. The row cache had 256 MiB of the heap on any host.

## What was built

| Change | Why |
|---|---|
| The row cache is outside the heap, and has half of `node_cache_mib` | The heap's size sets the transaction limits and the collector's work. Memory is allocated in chunks of 2 MiB as rows arrive |
| Until it is full, each written row enters it | A row that was just written needs no first read. **This gains nothing once the data exceeds the cache** |
| A full cache admits a row at its second recent read | Before, the block cache had to remember the first read. Now a free slot of the index keeps its hash |
| Its index grows by linear hashing, and eviction frees one record at a time | Doubling a table of millions of rows, or emptying a chunk of 14,000, would stop the loop |
| New tables get a whole index and filter, outside the block cache, while a replica's fit its share of a sixth of `node_cache_mib` | Below |
| An engine stops searching RocksDB's memory on the loop while under a third of those searches hit. One read in eight still does | A miss repeats the search on another thread |
| `GLIBC_TUNABLES=glibc.malloc.hugetlb=1` on nodes with several replicas | All these caches are native memory |
| The link of a request for resolve reports stays open for 2 s | Its TCP connection closed with it, ten times a second on each node |

## Indexes

A prototype measured these, as median µs per read over 107 databases. Turns varied by up to 75%.

| Layout | From the block cache | From the page cache |
|---|---|---|
| Partitioned, in the cache; with the search on the loop | 14.7; 15.3 | 14.7; 20.5 |
| **Whole, outside the cache** | **9.1** | **10.9** |
| HyperClockCache | 11.8 | 13.8 |
| No hash index in data blocks; 1 KiB blocks | 14.8; 15.5 | 15.6; 13.4 |
| `multiGet` of 16 keys, which is one for each database | 18.5 | 22.4 |

In its profile of six nodes, whole indexes cut RocksDB's time per read by 27%, huge pages by 21%, and both by 37%. Skipping the search saved 11% of the loop and nothing in all with small caches,
and cost 26% with the data in the block cache, which is why it depends on the hit rate. Keeping connections saved 1.9%.

Indexes and filters take 0.3 to 1.3% of the data, and more with short entries, so whole ones need a bound. These were compared by reasoning:

| Option | Verdict |
|---|---|
| Whole, in the block cache | Bounded, but each miss of an undersized cache reads up to 800 KB instead of 4 |
| Lower `max_open_files` at the budget | The same cost |
| Choose when the engine opens | A replica that a restore fills has no bound until it restarts |
| **Choose after each flush, from the memory of the open tables** | Chosen. At the budget, compaction keeps it full, and all other tables are partitioned |

RocksDB accepts the table options for an open database, but RocksJava's builder has no setter, so `RocksOptions` calls its private constructor. `RocksAssumptionsTest` checks the bound, and fails at any new minor version.
Both forms are table format 7, so 1750bcff reads them. Checkpoints keep both forms in their own cache. A replica that copies the tables of a peer with a larger cache holds that peer's budget until compaction has rewritten them.

## Measured

Six nodes, 256 shards and 1,000,000 buyers on eight cores of a busy machine, at 24,000 reads/s and 1,500 writes/s, 40 s after the load. One site ran 1750bcff and two this change, at once. Cores are those of a site's two nodes, without the compiler.

| | 1750bcff | All changes above |
|---|---|---|
| Cores | 1.41 | 1.16, 1.12 |
| Of those, the event loops | 1.05 | 0.90, 0.89 |
| Loads on other threads, per second | 1,071 | 4, 5 |

One run. The data fits in the cache, so this shows the row cache; the other changes have only the prototype's figures.

## Preloading

After a start, and after table files are ingested, no row has been written, so each first read still went to RocksDB: 13% of a node's samples in the first minute.
A replica whose point reads have missed 32 times now scans its rows into the cache, 256 at a time and two replicas at once. It does so only if its tables are no larger than its share of the cache, and while that has room.
**So it does nothing for data that exceeds the cache**, where a scan would fill it with rows that nobody reads. A batch is dropped if the engine was written since its snapshot.

| 35 to 55 s after a start, at 16,000 reads/s and 5,300 writes/s; one run, two nodes each | Without | With |
|---|---|---|
| Loads on other threads, per second | 887 | 23 |
| Cores of loops and blocking threads | 1.13 | 1.07, with the end of the scan |

A scanned row cost about 1.5 µs, and a first read by key about 100. Reading ahead from each missed key was rejected on paper: it needs no size estimate, but on large data it fills the cache with neighbors.

## When the data exceeds the cache

With uniform keys and a cache of 120 MiB, 88% of the point reads missed. In one profile, RocksDB's reads on other threads were 15% of the node's samples, parking and waking those threads 5%, and the search on the loop still 5.6%.
The likely reason for the last is that each `INSERT` proves its key absent from a filter, which counts as a hit. Starting the load before the program runs would avoid one exception per miss, but those are only 1 to 2%.

## Tests

`RowCacheTest` and `RowPreloaderTest` are new. The simulator's row cache shrank to 1 KiB, because with written rows in a large one, no point read would reach the simulated disk.
