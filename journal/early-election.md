# Electing during a lease

**Problem.** [Held replies](reads-in-a-failover.md) make all writes wait while one shard closes no position. An election began 850 ms after a loss, so every write would have waited for over a second.

A replica that suspects its primary now campaigns and votes at once. The winner closes positions from its first commit, and defers everything else until the old lease has ended.

## The deferral

| Option | Verdict |
|---|---|
| A lease length from the victory, as modelled | Not built. Writes would resume later by the detection and two round trips |
| **Until the voters' promises end (chosen)** | Each vote carries what remains of its voter's promise. Every lease rests on one of those voters, which is the argument that held when they refused to vote. An election after a timeout defers almost nothing. This variant was simulated, not model-checked |

The winner also waits until its clock is a lease above its last entry, which replaces the jump of its clock. A promise lasts 900 ms, for the drift in [M603](bugs/M603-position-jump-hides-suspension.md).
A release is sent only on a newer term. A primary that steps down for a clock alarm or a fork sends none, since its clock may be behind what it served.

Empty entries can now lie below a closed position. They change no row. `SHOW CUT` can give two log indexes for one position, which differ by such entries only.

## Suspicion

| Signal | Verdict |
|---|---|
| **A closed connection** | Chosen. A majority must have lost theirs |
| One node is silent for 150 ms | Rejected on paper: each such pause would roll back transactions. A silent node still takes the 850 ms timeout |
| Heartbeats between nodes every 20 ms | Rejected on paper: about 190,000 messages a second with 1,280 nodes |
| **A whole site answers no ping** | Chosen. A ping is sent only after 20 to 40 ms without any message, and only to a site that has written in the last 2 s |

The timeout follows the node's own late timers, its round trips and earlier silences, so an overloaded machine falls back to the election timeout.
In `SharedPoolScenarioTest`, five pauses of 220 ms of one node cause no election, and only the first of five pauses of a site does. No read takes over 25 ms in either.

## Changed checks

| Check | Change |
|---|---|
| `SinglePrimary`, `SnapshotsStayClosed` | They exempt empty entries, and test the first write after them |
| `PrimaryIsComplete`, one election per term | They run at the end of the deferral. A primary that is reverted into its deferral may end it twice |
| `newPrimaryStartsALeaseAboveItsLastEntryEvenIfItsClockIsBehind` | Replaced by the same assertion on the first write, in `EarlyElectionTest` |
| `readsThatWaitForAPrimaryAreCounted` | It required reads to wait in a site loss. Replaced by `readAboveAFailedShardIsCounted` |
| `readSeesAWriteThatItsPrimaryDoesNotKnowToBeCommitted` | Its clock advances in steps of 10 ms, since one jump now suspends the lease that it tests |
