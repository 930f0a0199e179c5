# The cut: one position, not a vector of log indexes

## Problem

A replica transaction must see every cross-shard transaction wholly or not at all, over 256 logs that are replicated
independently. The requirements suggest finding "a cut of positions on all shards" in which that holds.

## Options

**A vector of log indexes, rolled back until nothing is split.** Take each shard's newest index. While some transaction
has one commit record inside the vector and one outside, move the first shard back before its record. That can split
another transaction, so the rollback cascades.

I modelled it: two-shard transactions on Zipf-loaded shards (theta 0.99), each commit record 0 to 40 ms after the
decision, replicas 0 to 50 ms behind, 20 s of history, five seeds. The figure is the age of the oldest component.

| Shards | Cross-shard transactions/s | Median | Worst |
|---|---|---|---|
| 256 | 750 (the required rate) | 65 ms | 91 ms |
| 256 | 2,000 | 211 ms | 476 ms |
| 256 | 7,500 | whole history | whole history |
| 8 | 200 | 52 ms | 94 ms |
| 8 | 750 | 784 ms | 1,230 ms |
| 8 | 2,000 | whole history | whole history |

It works at the required rate and collapses at ten times that: no consistent vector exists at all, because some
transaction is always half written. A token would also need 256 entries.

**One scalar from a timestamp service.** Consistent, but the service is one more thing that must survive a site loss,
and two sites out of three pay a round trip for each commit. Not built.

**One scalar from a hybrid logical clock (chosen).** Every entry has a position. A transaction commits at the highest
position of its PREPAREs, so "at or below C" is consistent by construction at any rate. The token is 31 characters.
`SHOW CUT` still reports the log index per shard.

## What the scalar costs

- An idle shard must append empty entries, or it holds every cut back.
- A PREPARE at or below C whose outcome is unknown may or may not be in the cut. A read that touches its rows waits.
  The site cut stays below the oldest such PREPARE, so ordinary reads do not meet one.

## Ideas dropped on paper

- Measuring the 3.5 s limit on holding the site cut back from the router's clock. In a site that is cut off, all shards
  then pass the limit together, and no shard is left to define a cut. It is measured from the leading shard.
- "A copy 150 ms behind the best one is lagging." That misfires at each failover: the new primary jumps by the length of
  the outage, and every follower is behind for half a round trip. Reads would go to another site exactly when latency is
  watched most. A copy must be behind for 200 ms first, and a copy that has reached the cut is always used.
- Signing tokens with the cluster secret, so that a token could move a clock. Waiting until the router's own clock has
  passed the token is simpler and needs no key: a forged token only delays its own request.
