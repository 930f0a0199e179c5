# N45: Clients that guard a range retry on 1213 without end

Verdict: fixed. Test: `LockQueueScenarioTest.gapLockQueuesBehindAWaitingInsert`

Found by a model tester of transactions. Nine clients each ran `SELECT COUNT(*) ... FOR UPDATE` on an empty range and then inserted. Eight got 1213 forty times in a row.

## Cause

Gap locks are compatible, and a request for one ignored the queue. Each victim's retry locked the range again, past the oldest transaction's waiting insert.

## Fix

A new gap or range lock queues behind an insert that waits for one of its keys and precedes it. That includes a point lock on an absent key. A transaction that
already holds the key passes, and so does `READ COMMITTED` while it locks no gap.

A scan that waits at an absent key conflicts with no range lock there. Otherwise it would go on waiting for the range's holders after the insert was cancelled
(`scanProceedsWhenTheInsertBeforeItIsCancelled`). An update of an existing key no longer counts as an insert.

## Cost

InnoDB grants such a gap lock at once. Here the scan waits, can be part of a deadlock, and with `NOWAIT` gets 3572.
