# GET_LOCK across routers

**Problem.** A scheduled job must run once, whichever router each copy of the application uses. The options were compared by reasoning; none was timed.

| Option | Why not |
|---|---|
| A row lock in a transaction that stays open | It ends with its primary's term, before the holder can know. Every failover would give two holders, or close every holder's connection |
| A lock in the catalog, as `LOCK TABLES` has | Each call would be a transaction over all shards |
| **A replicated key with a lease** | Chosen. Two round trips and a commit on one shard |

The lease is 30 s of positions, and the holder's router gives up after 20 s on its own monotonic clock, checked before each statement. A write that was sent before
that and commits over 10 s later is not fenced. Waiters poll, so there is no queue order and no deadlock detection.

The calls have effects, and plans assume pure expressions. So the router runs them first: it evaluates the select list until it meets a call without a result, runs
that, and starts again. `IF(GET_LOCK('a', 0), 1, GET_LOCK('b', 0))` therefore takes one lock, as in MySQL.
