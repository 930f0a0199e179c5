# N68: One idle transaction gives younger readers 1213

Verdict: fixed. Test: `LockQueueScenarioTest.expiryOfAnIdleSnapshotKeepsTheHistoryOfYoungerOnes`

Found independently by two model testers, of transactions and of histories. When an idle transaction's snapshot became 60 s old, readers of 17 to 21 s lost theirs.

## Cause

A router's loop announces only its oldest snapshot. The primary ignored an announcement that was over 60 s old or below its floor, and so had none for the younger snapshots
until the next one, or for up to 53 s after a change of primary.

## Fix

Such an announcement pins all the history that the primary may still keep.

## Cost

After a change of primary, an old idle transaction keeps history that it cannot use itself, within the same limits of 60 s and of memory.
