# C4: 200 rows of 16 MB stall other clients' reads

Verdict: not reproduced.

Found by a model's trial as a new user, with a stall of 7 s. Tried on real processes with 2 shards and heaps of 4 GiB, on a busy machine, before the fix of N52.
Clients in two sites read a small table meanwhile, and one wrote to it. None got an error.

| Large statements | Duration | Slowest other read | Slowest other write |
|---|---|---|---|
| 200 INSERTs of 16 MB, one after another | 74 s | 0.45 s | 1.2 s |
| `SELECT *` of 234 such rows | 26 s | 0.26 s | 0.16 s |
| `SUM(LENGTH(v))` of them | 7.6 s | 0.25 s | 0.68 s |
