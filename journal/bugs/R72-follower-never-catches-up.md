# R72: A follower that falls behind never catches up while its link's delay varies

Verdict: fixed. Test: `VaryingDelayTest`

Found by a model tester of replication. With 80 ms more delay for 1 s of every 3 s, a follower's lag grew from 13 s to 56 s within a minute.

| Cause | Fix |
|---|---|
| The credit for new entries moved the pacer's next send time back, which the next send clamped to 20 ms | `FollowerProgress` counts it in bytes, and spends it without waiting |
| `BulkPacer` took any delay for its own queue, so its rate stayed at 128 KiB/s, also for copies | A delay of up to 200 ms that persists at the lowest rate is external. It is subtracted for 60 s |
| The rate rose once per message, which is rare with large entries | It rises as long as a sender waits, and a new rate applies to the rest of the wait |

**Rejected by argument.** A floor at a share of the recently delivered rate decays with that rate, so it only slows the collapse.

**What remains.** A delay that varies by over 200 ms still counts as congestion. A follower then catches up at the lowest rate above its shard's write rate, and a copy is slow.

**Cost.** On a link that other traffic has congested, a catch-up can keep up to 200 ms more in the queue for 60 s. Speed was not measured.
