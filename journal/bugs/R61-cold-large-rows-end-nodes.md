# R61: Large uncached rows are in no budget

Verdict: fixed. Test: `RowLoaderTest`, `RouterWriteTest.noProgramCallReadsMoreThanAPageOfLargeRows`

Known from reading as part of K24, and shown by a model tester of replication. 400 reads of rows of 8 MB ended five of five nodes. So did one `INSERT` of 1,500 children of 200 KB parents, with a heap of 256 MiB.

**Cause.** Each request kept all that it had loaded until it ended. Disk threads loaded faster than the event loop answered, and a router sized a write by its own bytes, not by the rows that it names.

**Fix.**

| Bound | Where |
|---|---|
| No load starts while runnable requests hold 1/64 of the heap. Waiting requests may hold as much again. Reads and transactions each have such a budget | `LoadedRowMemory`, `DiskQueue` |
| A dry run adds at most 8 MiB, and starts at the current part of a page. Large rows are dropped between parts | `RowLoader` |
| An insert, or a request of a router's write, ends its page after reading 4 MiB | `LocalShard.isPageFull`; see [R62](R62-cascade-to-large-rows.md) |
| A call that needs over 96 MiB at once gets 3170, which no router repeats | `RowLoader.run` |

A charge expires after 3 s, and its rows are dropped. A request can vanish with its connection or term, and would otherwise block loads for good.
A row's size is unknown before it is read, so each running disk thread can exceed the budget by one load.

**Cost.** Under such a load, reads that wait too long for the disk get 9002: of 6,507 reads by 400 clients on three shared cores, 1,266 returned rows, 5,167 got 9002 and 74 got 9001. An insert over large rows sends its request again for each page.
