# One tree of memory budgets in the router

## Problem

Eight files each took a fraction of `Runtime.maxMemory()`. With their reserves the budgets added up to 0.73 of the heap, the read cache took up to 0.25, the decoded catalog up to 0.34,
and the connections, at 40 KiB each, all of it ([K23](bugs/K23-catalog-fills-router-heap.md)). Each fitted by itself, and together they fitted only from about 3 GiB.

## Options

They were calculated, not run.

| Option | Verdict |
|---|---|
| Fixed fractions that add up, as [a node's](memory-tree.md) | Every limit shrinks to 0.38 of its size. A node could double its heap instead, but a router's is already a quarter of its host |
| One pool without minimums | Idle connections, or one large catalog, would refuse every statement |
| **A minimum for each budget, and one pool for the rest** | Chosen. Each budget still reaches its former maximum while the others are idle, except the connections |

`RouterMemory` has the sizes, as parts of the heap:

| Budget | Guaranteed | At most |
|---|---|---|
| Read cache | 1/8, or `router_cache_mib` if that is less | the same |
| Statement cache | 1/16, up to 256 MiB | the same |
| Arriving replies | 3/32 | the same |
| Connections | 1/32 | 1/3, and 20,000 |
| Commands | 1/32, and the reserves for small accounts | 1/8 |
| Connection buffers | 1/64, and those reserves | 1/8 |
| Queries | 3/32, and those reserves | 1/3 |
| The pool | about 0.34 | |
| Free | 1/8 | |

The catalog cannot be refused, so the pool subtracts 11 times its encoded size, the highest measured ratio, before it lends. A catalog at its limit leaves each budget its minimum.
A statement spills once half of the query memory that is usable *now* is taken, so a pool that connections have drained makes statements spill earlier instead of failing.
A budget below its minimum never touches the pool, so the path of a point read has no new lock.

## Cost

- A router admits a third of its former connections below a heap of 2.3 GiB: 4,369 at 512 MiB, and 17,476 at 2 GiB. Leaving the limit at the whole pool would have let idle connections reduce queries to their minimum.
- The read cache is at most an eighth of the heap instead of a quarter. The default of 256 MiB needs 2 GiB.

## What the tree does not bound

- A catalog that grows while the pool is lent exceeds it until those bytes return.
- The rows of [router-allocations.md](router-allocations.md#without-a-budget) that have no budget are left to the free eighth.

## Tests

`RouterMemoryTest` replaces `SessionLimitsTest`, whose case for 512 MiB was expected to fail. That test added three limits; this one reserves from every budget until it refuses, at six heap sizes.
`RouterLimitsIT.smallHeapLowersTheConnectionLimit` expects the new limit.
