# Suspended and reverted machines

**Problem.** A machine that is reverted with its memory brings back its tmpfs, so the rollback-detection record verifies an old
disk. With two lagging replicas and a lost site, an acknowledged write was lost. A suspended machine also keeps its lease and
proofs, since its monotonic clock stops.

| Option | Result |
|---|---|
| Add missed time to `EventLoop.nanoTime` | Rejected on paper: a false alarm would shorten a follower's promise not to vote, and fire every timeout |
| Drop proofs at each step | Rejected on paper: position clocks jump a little all the time. Aging by the jump needs no threshold |
| Unverified at any large step, with no way back but a new entry | Rejected on paper: setting the time while a site is down would stop every shard until it returns |
| Unverified, but stay primary | Unsafe: a reverted primary would write other entries at indexes that it has used in its term |
| Pause, and let two peers' clocks refute the alarm | Chosen. A pause is always safe, and with at most two old disks one of two peers was not reverted |

Leases and proofs expire on a proof time: monotonic time plus all position jumps and forward wall clock steps. Promises and
timeouts stay on the monotonic clock. The alarm's tolerance is 1 s, because a refutation is uncertain by two round trips plus drift.

A revert can move no clock at all. A peer therefore echoes the last clock reading that it got, and the rollback-detection record
bounds the readings that earlier processes gave. That evidence is a proof, so no clock refutes it. So is a step of
the wall clock that a peer's clock confirms ([R203](bugs/R203-suspended-peers-refute-revert.md)).

With suspensions among the simulator's faults and the router's cache still on the monotonic clock, 1 seed of 1,250 failed with
a stale read from that cache. `RevertedMachineTest` leaves one kind of evidence per test. The simulator cannot copy a heap, so it
reverts the disk, tmpfs and clocks under a new process, and suspends a running one, which cannot tell that from a revert.

## What the simulator excuses

The simulator first undid any backward step of the wall clock during a suspension, which also hid the cases that messages reveal.
Now half of the suspensions leave the wall clock uncorrected, and each machine tracks the time that neither its wall clock nor a
position in a message has shown it. Only that much is added to the bounds of the lease, staleness and recency checks.

The first model let a message carry all that its sender knew. Seed 2485 refuted it: the whole cluster was suspended, only some wall
clocks were corrected, and a wall clock moves no position. Raising positions by wall clock steps would pass that evidence on. It was
rejected on paper: a step on one host would then expire every proof and snapshot of the cluster. Seed 11657 showed the same for a
process that starts while all others are suspended: its positions begin at its disk's.
