# Strong cuts

## Problem

A dump that followed an INSERT missed the row in 8 to 10 of 10 tries. The only read that saw every acknowledged write ran on primaries.

## Options

The costs are arithmetic, not measurements.

| Option | Cost | Used for |
|---|---|---|
| Ask each primary, under its lease, for its last appended position | One round trip, and a wait for the local replica; no log entry | Strong reads, long snapshots, a router's start |
| A staleness bound of 0 | A log entry per shard and 1.5 round trips, often twice. It needs no link to a primary, but any write on a shard moves the cut | Exports, and a long snapshot whose round stays incomplete for 3 s |

An autocommit read asks only its own shards. A cross-shard write can then commit above every answer, so each request carries its shard's answer as an uncertainty limit.
A result of several pages could not move its cut later, so it runs again after a round to all shards.

## Incomplete rounds in read-write transactions

`DictionaryReadIT` failed once: a transaction saw an insert that followed its snapshot, while a shard was stalled for 463 ms. Two scenarios in `LockingScenarioTest` reproduce that symptom with a primary that misses the round.
An incomplete round was discarded, so the snapshot could move at the first contact with any shard. The result was serializable, and so within the documented rules.

| Option | Result |
|---|---|
| Each request carries its shard's answer as the uncertainty limit | Kept. Only a shard that did not answer could then move the snapshot past a later write. A request grows by 7 bytes |
| Wait for the missing shards | Not built: every transaction on healthy shards would wait for an election |
| Bound the missing shard's limit by the router's own later commits | Not built: a cross-shard commit's position is not its position in that log |

A shard that did not answer is now asked again, and a plain read no longer moves the snapshot: see [R32](bugs/R32-stalled-primary-moves-snapshot.md).

## What failed

- Skipping a primary that sent no reports made rounds incomplete whenever a site's only router, its tracker, was down. Now the shard must also have stopped advancing.
- Each waiting snapshot repeated whole rounds, with a task per shard. In a site loss at 256 shards a simulated router ran over 100,000 events in a second.
  Now only missing shards are asked again, unreachable ones cost no task, and rounds to all shards start at most once in 0.2 ms per shard.
