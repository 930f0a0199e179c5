# Bugs found by reading the code

The simulator runs the transaction layer with one small program and no SQL, so it cannot see the seams between the
session, the SQL layer and the nodes, or anything that depends on the size of a value. This review read those parts,
and tried each suspicion on a real cluster of one or two shards.

## Fixed

| Symptom | Root cause | Fix | Test |
|---|---|---|---|
| After error 1062, a `SELECT` on the same connection missed the duplicate row in 13 of 20 tries. This breaks the usual "insert, else read" pattern | A transaction set its position only when a batch succeeded, so an error that reveals a row did not raise the token | A failed batch also sets the position: 0 of 20 | `ReplicaReadIT` |
| `SELECT v, v, ...` with 200 copies of an 8 MB value ended all five copies of the shard in 3 s | A page limited the number of rows, but nothing limited one row. Each `OutOfMemoryError` looked like an unreachable copy, so the router tried the next | `ValueBudget`: error 3170 after 96 MiB | `ExecutionTest` |
| An `INSERT` of 800 rows of `REPEAT('a', 16000000)` ran for 53 s in the router before its error | All rows were computed before any counted as query memory | The same budget: 0.1 s | `ExecutionTest` |
| One `LIKE` with a pattern of 8,000 characters over 1,000 rows made its shard refuse all reads | The limit on a search applied to each row, and a page has 1,024. Hedges sent the page to the other copies | A search is charged to the budget, which ends a page after 4 MiB | `ExecutionTest` |
| A row of 60 MB could be stored, which took 8 s | There was no limit but the packet size | Error 1118 above 20 MiB, so that every stored row can be updated within the budget | `ExecutionTest` |
| Found by reading: a node queued replies without regard to the connection. At 160 MiB the transport closes it, which rolls back every transaction of that router loop | Only optional senders checked `isWritable` | Reads wait while the connection is full, and so do batches while results are large. 200 concurrent reads of an 8 MB row all succeed | `ReplicaScenarioTest` |
| Found by reading: `FOR UPDATE` of long absent keys held unbounded memory, and could exceed the largest log entry at PREPARE, which stops the primary | A lock counted as 160 bytes whatever its key, and the read set was bounded by count only | Key bytes count towards both limits | `OpenTransactionTest` |
| 150 writes of 8 MB that queued for one locked row ended the primary with `OutOfMemoryError` | A waiting request holds its arguments, and only the number of requests was limited | `RequestMemory`: unanswered requests may use an eighth of the heap, and the rest get error 9002 | `MemoryLimitScenarioTest` |
| Seed 5725: a rebuilt replica was still 34 s behind 30 s after the last fault | While the history is over its memory limit, almost every applied entry leaves a change to evict. Applying then stopped until the next maintenance run, so a copy applied a few entries per 100 ms. Any shard with enough writes to fill its history was affected | The apply slice evicts that backlog itself and continues. At 40 writes/s the lag fell from 400 ms to under 100 ms | `MemoryLimitScenarioTest` |

The first version made every batch wait for the connection. In seed 6001, deadlock probes kept a 2 KiB connection full,
so the holder of the lock that they were sent for never ran. The second ran each batch once to learn the size of its
result: 150 primary reads of an 8 MB row then stalled the primary for over 2 s, and 130 got error 9003. Batches now wait
only within 5 s of a large result, and all 150 succeed.

Two more faults showed with 100 open transactions of 8 MB each on one shard. They were checked on a real cluster only:

- The router overflowed its own connection, closed it, and retried into the same overflow: all 100 got error 9003. A
  request of over 64 KiB now waits while the connection is full.
- The primary rolled back only one transaction per 100 ms when they exceeded its memory, so over 400 MB reached their
  commit and 25 got error 9004. It now rolls back until the rest fit: 16 commit, and the others get error 1213.

### Why the budget is scoped to the thread

The first plan was a size check wherever values accumulate: result rows, sort keys, groups, function arguments and
assignments. That is eight checks, and still misses `CONCAT(v, CONCAT(v, ...))`, where each level holds one value. Counting
where values are produced takes six calls and covers all of them. Passing the counter through `evaluate` would have
changed every operator, so it is a `ScopedValue`. Values under 64 bytes skip it. It counts bytes produced, not bytes
alive, which also bounds the time of a page.

## Tried without a finding

- 32,000 statements made by mutating the SQL test scripts, and by combining types with extreme defaults and values: no
  internal error and no stopped process.
- 21 operators nested 40 deep, to find a binder that copies its operand: the limit on expanded nodes catches each.
- 7,318 cross-shard transactions with savepoints, beside random `KILL`, `KILL QUERY`, statement timeouts of 5 to 50 ms and
  81 schema changes: each acknowledged one was applied once, no refused one had an effect, the index matched its table,
  and no lock or open transaction remained.

## Known limits

- The limit on queued replies is per connection. Many router loops that each read a 20 MiB row at once can still queue
  that much each on one node.
- 40 concurrent writes of 16 MB each to two shards delayed the copies enough to move a primary, and 4 got error 9003.
  No process stopped. That was before the limits on requests, and was not repeated.
- A router loop that encodes 25 rows of 8 MB at once can be silent for 2 s on a loaded machine, so that nodes close its
  connections and its open transactions are rolled back.
- A JSON function builds a tree of its whole document, which the budget counts only by its text.

## The simulator's liveness check

A change had restarted its 30 s whenever any session ended, because clients that idle while holding a lock make long
queues. That was weaker than before: with other sessions ending, a deadlock could last until the 50 s lock timeout.
The check now has one 30 s limit again, and leaves out only the time in which a client idles inside a transaction.
