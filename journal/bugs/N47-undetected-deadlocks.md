# N47: Deadlocks behind an insert, or of over 32 transactions, are never detected

Verdict: fixed. Test: `GapLockTest.indexReadThatIsQueuedBehindAnInsertHasABlocker`, `LockQueueScenarioTest.cycleOfAnyLengthRollsBackOnlyItsYoungestMember`

Found by a model tester of transactions. In both cases every member waited for its whole timeout.

| Cause | Fix |
|---|---|
| The queue granted nothing past a blocked insert, but a gap request behind it reported no blocker | A waiter that no holder blocks waits for the first of its queue. That is the rule by which locks are granted, so every wait is an edge |
| A probe was dropped after 32 hops | No limit. Each probe has an id, and a shard follows it through a transaction once |

The report proposed to grant gap requests past the insert. That is the livelock of N45. Treating a long path as a deadlock would roll back transactions that only queue.

## Cost

The schedule behind the insert, which MySQL completes, ends with one 1213. A chain of n waiting transactions costs n² steps for each round of probes, at most every 800 ms once
it has lasted that long. Probes are not sent on a full connection. The probe's wire format changed.
