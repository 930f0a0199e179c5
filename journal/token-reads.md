# Token reads after a cross-shard commit

## Problem

The client is answered when every PREPARE is committed. A replica learned that only from the RESOLVE entry, which goes from the router
to the primary and through the log: up to 1.5 round trips later. `benchmarks/commit_latency.py` gave a p99 of 46 to 49 ms for a writer in
the primaries' site and 65 to 68 ms for one elsewhere. The goal is 25 ms.

## Options

Waits are for a reader in a third site that gets the token instantly. Only the last option was built; the others are arithmetic.

| Option | Wait | Cost |
|---|---|---|
| The token carries the transaction's id | None | A token is client input with a checksum, so a forged one would expose an uncommitted PREPARE. It would also cover only one transaction |
| The router sends the outcome to all five copies | 20 ms | Four more messages per participant of every commit, and connections from every router loop to every remote replica |
| The replicas of a site tell each other about their PREPAREs | None | Connections between all shards of a site |
| **A blocked read has its router ask nearby replicas (chosen)** | Two local round trips | Nothing unless a read is blocked |

A replica applies a PREPARE about half a round trip after its append, before the client can be answered. So each site already holds
the outcome, spread over its replicas. The blocked copy sends `InDoubt` to the read's router. That asks one copy of each other
participant (`GetOutcome`), runs the usual `CommitTally`, and sends `Committed`. The copy then reads the PREPARE's writes in place.

## Why it keeps the promises

| Concern | Answer |
|---|---|
| A replica's record | Only committed entries are applied, so it is as final as the primary's. A missing record proves nothing, and the read waits for RESOLVE as before |
| Later writers of the rows | The PREPARE holds their locks, so their entries follow RESOLVE in the log |
| Freshness | Learning the commit raises the floors exactly as RESOLVE does. Otherwise a cut between the PREPARE and the commit position would skip an old acknowledged write |
| The router's cache, frozen cuts, the outcome horizon | They use the resolved position, which still waits for the log |
| A restart or a state transfer | The knowledge is soft state, and the next blocked read asks again |
| Transactions on the primary | They ignore it, and wait for the entry |
| Load | One lookup per PREPARE and higher cut, and none above 16 participants |

## The second wait

The commit position is that of the last PREPARE on any shard. Every other shard has closed only its own, and a replica that asks for a
closure waits a round trip. So a primary closes its position 10 ms after a PREPARE, for participants in its site, and again when the
PREPARE is applied, for those elsewhere. A shard with a recent entry sends neither.

## Result

| Writer | Before: p50, p99 ms | After |
|---|---|---|
| In the primaries' site | 23 to 24, 46 to 49 | 1.9 to 4.1, 10 to 24 |
| In another site | 43 to 45, 65 to 68 | 1.6 to 3.3, 3.0 to 13 |

Before is three runs on a busy 32-core machine, and after is five runs on three 8-core machines, so they were not alternated. The script now
also reads the rows of both shards. The lookup and the closures were not measured separately, nor was the closures' CPU.

The simulator's planted faults `lookup-assumes-prepare`, `lookup-keeps-floor` and `scan-skips-committed-prepare` are all caught within
144 seeds. In 20,000 seeds, 146,861 lookups found a commit.
