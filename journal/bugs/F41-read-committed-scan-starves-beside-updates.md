# F41: At READ COMMITTED a DELETE or FOR UPDATE starves beside unrelated updates

Verdict: fixed. Test: `ScanStarvationScenarioTest.readFinishesBesideOpenUpdatesAndKeepsNoLock`

Found by a model tester of the lock fixes; 8202c94 has it too. Beside 24 connections that each held one of 3,000 rows for 200 ms, a `DELETE` of 30 other rows got 1205.

## Cause

After each wait the page starts again, and the rows that it had passed without a match were not locked. It ended only at an instant when none of them was locked. The fix of N46 covered only inserts.

## Fix

After more than eight waits, a batch takes range locks on what it has checked, by scan or by point read, so each run gets at least as far as the last. The node releases them when the batch ends.

The report proposed to run such a batch like a paged statement. Its reply would then claim that it read nothing without a lock, although the locks are gone, and an `UPDATE` would lose its semi-consistent read.
So the locks are only added, and the result does not rely on them.

## Cost

A starved statement blocks writers of the rows that it has passed until it ends. One that holds a row ahead of it and then writes a row behind it deadlocks with it, and the younger gets 1213.
