# F117: Concurrent `SELECT DISTINCT` over rows of 10 MB end a router

Verdict: fixed. Test: `RequestBuffersTest.largeReplyWaitsForAnUnfinishedReplyOnAnotherLoop`, `LargeRowsTest.mergeChargesTheBuffersAndKeysThatItRetains`

Found by a model tester of the router's budgets. Six connections ended a router with a heap of 512 MiB (4 of 4). With twelve, so did `GROUP BY` and `ORDER BY` of a selected column. `UNION` is refused anyway.

**Cause.** In a heap dump, 11 of the 12 arrays of 28 MiB, a row and its collation key, were frame buffers. Each connection of each thread to each node allocated a whole reply at its header, with no limit on the sum.
The first guess, the keys that `DistinctFilter` holds, explained 4 arrays of 18 MiB.

**Fix.** The SQL threads share one `RequestBuffers` for arriving replies, the class with which a node limits arriving requests. A connection whose reply does not fit stops reading until earlier replies are complete.
Reading the code showed three more omissions, which are now charged to query memory: the keys of the rows in a merge, a sorted run after its last row was polled, and the scratch buffer of `GroupMerge`.

**Rejected.** A limit for each thread must allow each thread one reply, and so grows with their number. Discarding a reply could lose the outcome of a commit.

**Cost.** Once arriving replies exceed a sixteenth of the heap, later replies on a waiting connection wait too. By reading, a node that goes silent within a large reply holds its reservation for 2 s, and several such nodes do so in turn.
A merge or sort of large keys gets 3170 sooner.

Its integration test is not in the suite, because of [F128](F128-large-sorts-get-9001.md).
