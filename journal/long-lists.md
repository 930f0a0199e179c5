# Long lists in conditions

**Problem.** A row `IN` list, a `NOT IN` list or a `CASE` with thousands of constants compared every row with every element.

The first guess was that an index over the constants (`CandidateIndex`) would be enough. It was not: a node cached only small programs, so it
decoded the list and rebuilt the index for every page. Nodes now cache programs of up to 2 MiB, 4 MiB in total.

100,000 rows, 10,000 elements and 4 shards, warm, on a busy machine, so only the orders of magnitude count:

| Statement | Index of constants | And the program cache | MySQL 8.4 |
|---|---|---|---|
| Row `IN`, no usable key | 5 s | 0.73 to 0.82 s | 0.07 s |
| Row `IN`, with a key | Not measured | 0.39 to 0.47 s | 0.06 s |
| `NOT IN` | Not measured | 0.38 to 0.41 s | 21.9 s |
| `UPDATE` with `CASE` | Over 60 s | 0.13 to 0.26 s | 0.62 to 1.22 s |
