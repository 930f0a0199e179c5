# R62: One DELETE that cascades to large rows closes a router's connection, or ends nodes

Verdict: fixed. Test: `RouterWriteTest.noProgramCallReadsMoreThanAPageOfLargeRows`

Found by a model tester of constraints. With 140 MB of children on one shard, the reply exceeded the largest message. With 260 MB and a heap of 640 MiB, three nodes exited.

**Cause.** `EntryProgram` output the value of every key that it locked, and the router split its requests only by their count of keys. `INSERT IGNORE`, `REPLACE` and upserts over large rows took the same path.

**Fix.** The program stops after reading 4 MiB, and defers the commit. The router records the results that it got, and its next attempt asks for the rest.
A router of version 7 expects every result, so until version 8 is active, a request that reads over 96 MiB gets 3170 instead.

**Cost.** One round trip for each 4 MiB. The router still holds all cascaded rows of a page, so more than its query memory gives 3170.
