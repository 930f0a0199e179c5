# Deleting commit outcomes

## Problem

A participant that finds no record of a transaction below another shard's watermark aborts it. So a committed outcome must stay until all
participants have resolved it. The evidence was the lowest resolved position of all shards, which trackers sent to the nodes. A shard
without a quorum froze that number, and every healthy shard then kept about 100 bytes for each cross-shard commit until its heap was full.

## Rules

- The watermark is the shard's own closed position minus 20 s, and is a log entry. An id below it is refused from the moment that it is appended.
- Only outcomes below the watermark are deleted, and the entry names them. Followers need no evidence of their own.
- A committed outcome also needs, of each other participant, a report that confirms this transaction.
- A report says: every PREPARE of this shard at or below a position has a committed RESOLVE, except these ids. It is made from applied entries only.

`OutcomeScenarioTest` has a scenario for each counterexample of the model that the code can express, and `simulation/mutants` a patch for each rule. The
exception is a follower that acts on *expired*: it has a scenario, but no mutant, since no code path removes a PREPARE without a log entry.

## Options for the evidence

Only the last was built. The other figures are arithmetic for 256 shards.

| Option | Cost | Result |
|---|---|---|
| Acknowledge each RESOLVE to the router, which tells the participants | Two more messages per participant and commit | Rejected: a router can die, so another path is needed as well |
| Each participant's resolved position | One number per shard | Rejected: one transaction in doubt with the failed shard freezes it on a healthy one |
| Send the ids to each participant | 16 bytes per commit and pair, over 65,000 connections | Rejected: [scale.md](scale.md) shows what that many connections cost |
| Reports with exceptions, relayed by whoever is asked | About 11 bytes per shard, whatever the commit rate | Chosen |

A report stays true, so it can be relayed and used late. It ends 5 s in the past, where normally nothing is in doubt, and so serves for 15 s. A primary
asks one random shard per maintenance run, only while it lacks a report, and closes the connection again. In the simulator, 48 shards that all took part in
the same commits needed 383 requests in total, against 2,256 for all pairs. That was not measured with 256 shards or on real hosts.

On a local cluster of three shards, one was stopped while two-row updates continued on the others. Over 70 s and 25,000 updates, not all of
them cross-shard, each healthy shard kept between 2,200 and 3,700 outcomes, with no trend. The earlier code was not run in that test.

## What stays

- While a shard is down, its peers keep the commits that it took part in since its last report: at most those of about 25 s, however long the outage is.
- Outcomes stored in format 1 lack their participants, and wait for a report of every shard. The old watermark command is still replayed as it was.
