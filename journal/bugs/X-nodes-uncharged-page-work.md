# X-nodes: Three kinds of work are charged to no page

Verdict: fixed. Test: `PageCostTest`

Found by a model's reading of the code, and shown in unit tests. Each could hold a node's event loop for as long as the data allowed.

| Work | Fix |
|---|---|
| An index backfill read 256 rows of any size in one task | Its pages of keys end after 8 MiB of rows |
| The scan for the highest AUTO_INCREMENT value skipped any run of deleted rows, and ignored row sizes | It charges both |
| A join computed each outer row's inner spans for free if they were empty or equal | Each costs one key |

**Cost.** Such statements take more pages, and a backfill copies each row once more.
