# Enforcing the 5 s bound

## Problem

A replica read must reflect every write acknowledged more than 5 s earlier, or be refused. The copy that is most likely
to be stale is the one that knows least: cut off, paused, or following a deposed primary.

## Options, compared on paper

| Check | Fails when |
|---|---|
| The router compares the cut with its clock | The router is paused between the check and the read, or its clock is behind |
| The copy compares its closed position with a wall clock | Wall clocks differ or step |
| The copy compares it with its hybrid clock | Another shard's clock jumped, and this copy has not heard |
| Time since the last message from the primary | The copy is catching up, or the primary is deposed (YugabyteDB issue 4868) |
| Ask the primary for its commit index on each read | Never wrong, but costs 40 ms and refuses reads during every failover |
| **A proof on the copy's own monotonic clock (chosen)** | Only if that clock stops or runs over 2% slow |

## The proof

A follower stamps each acknowledgement with its monotonic time t0. The primary names the first entry that it created
after receiving the stamp. When that entry commits, every write acknowledged before t0 has a record below it. The
highest position of those records is the proof's *floor*, and a cut at or above the floor contains them all. It adds no
message.

## What was not obvious

- A PREPARE at position 10 can commit at 20. A floor of 10 is right while the row is in doubt, because the read blocks.
  Once RESOLVE is applied, a cut at 15 would silently miss an acknowledged write. RESOLVE therefore raises every floor
  that covers its PREPARE, and a read that waited is checked again from the start.
- A state transfer can skip that RESOLVE, so it discards all floors.
- The useful proof is the *oldest* one that is young enough, since it has the lowest floor. Using the newest would
  refuse every cut that is held back by a failover on another shard.
- With `max_staleness` below one round trip, "proof younger than the bound" is never true. The bound counts from the
  request's start, so the copy can wait for a later proof. Retries carry the elapsed time, or each would chase a newer
  floor forever.
- A refusal names the floor plus 250 ms. The exact floor has moved on by the time that the retry arrives.
