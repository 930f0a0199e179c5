# GET_LOCK across routers

**Problem.** A scheduled job must run once, whichever router each copy of the application uses. The options were compared by reasoning; none was timed.

| Option | Why not |
|---|---|
| A row lock in a transaction that stays open | It ends with its primary's term, before the holder can know. Every failover would give two holders, or close every holder's connection |
| A lock in the catalog, as `LOCK TABLES` has | Each call would be a transaction over all shards |
| **A replicated key with a lease** | Chosen. Two round trips and a commit on one shard |

The lease is 30 s of positions, and the holder's router gives up after 20 s on its own clock, which counts suspensions too, checked for each statement, [with a second host](bugs/M604-resumed-router-accepts-revoked-account.md).
Waiters poll, so there is no queue order.

The calls have effects, and plans assume pure expressions. So the router runs them first: it evaluates the select list until it meets a call without a result, runs
that, and starts again. `IF(GET_LOCK('a', 0), 1, GET_LOCK('b', 0))` therefore takes one lock, as in MySQL.

## Late writes

The router's check cannot stop a write that is delayed after it, as by a pause. Again the options were compared by reasoning.

| Option | Why not |
|---|---|
| Each writing transaction locks the lock's key | A renewal changes that key every 3 s, so `REPEATABLE READ` transactions would get 1213, and would block renewals |
| A highest commit position in each commit request | Free at run time, but it changes three commit paths and their messages |
| **A fence key for each acquisition** | Chosen. Only a connection that takes over an expired lock writes it, and a release locks it. Before its first write, or its commit if the lock came later, a holder's transaction locks that key and requires it to be absent |

So a takeover waits for the old holder's transaction, or that transaction finds the fence and its connection closes. It costs a holder one round trip for each writing transaction,
and adds the lock's shard to the commit. Each takeover leaves one small key for good. DDL is fenced too, unless another router resumes its job. Writes on the holder's other connections are not.

## Deadlocks

A connection that holds a lock and starts to wait stores the name for which it waits. In the same transaction it follows holders and waits with locking reads, and gets 3058 if it
reaches itself. Only a new wait can close a cycle, so one check suffices, and the row locks make exactly one call fail. Checking at each poll without locks was rejected:
it needs a rule for the victim, and two passes against waits that have ended. The wait is deleted before the call returns. If that fails for 40 s, the connection closes.
