# Moving a primary without failing requests

## Open transactions

Locks die with their primary's term, so a drain or a failback rolled back every transaction that had state on the old
primary. A rolling restart with the fix switched off rolled back 2 writes at 4,000 reads/s; with it, none at 8,000.

| Option | Verdict |
|---|---|
| Send locks and writes to the successor | Needs a new replicated state, for a rare event |
| Replay the transaction in the router | Unsafe once the client has seen a result |
| Hold new transactions back until the open ones end (chosen) | No write rolled back; new transactions wait for the slowest open one, at most 2 s |

Holding back every new transaction deadlocks when two shards transfer at once, as in a site drain: each has open
transactions that still need the other. A transaction that began before the gate closed is therefore admitted. Autocommit
single-shard writes always are, because the router retries them safely. A copy that is giving up the role because its
disk or its apply is stalled does not wait.

## A site's only copy wins the election

In the first site-kill run the read p99 in site c stayed at 45 ms until the failback, 50 s later. After a site loss every
survivor's vote is needed, so the longest log wins, and that was the only copy in site c. As primary it served 50 reads/s,
and the rest crossed to site b. The order of preference cannot prevent this.

Two changes: such a primary hands the role on after 2 s instead of 20, and for 5 s routers keep ranking it as a replica,
which adds no load to it. The delay is not zero, because under a partial partition the preferred copy may lose the role
again. In the simulator, reads wait for a round trip without the second change, and for none with both.

## A replica that has just caught up

A run with a paused replica had 6 read-only transactions refused as too stale, although they were milliseconds old. A copy that
has just caught up holds only new freshness proofs, whose floor is above a cut chosen a moment earlier. A first statement
moves its cut up, but a later one cannot. It now asks the shard's other copies before it gives up.
