# F42: About 400 open transactions that share a range lock depose the primary

Verdict: fixed. Test: `SharedRangeLockTest.conflictCheckSkipsCompatibleHolders`

Found by a model tester of the lock fixes; 8202c94 does not have it. 600 open transactions each counted 4,000 rows `FOR SHARE`. The scans got slower with each holder, until the primary stepped down and they got 1213.

## Cause

Since the fix of N54, the conflict check of each scanned row collected all holders of range locks on it, and only then dropped the compatible ones: rows × holders steps in one loop task.

## Fix

Each lock mode has its own interval tree, and a check visits only the modes that conflict with it. Whether an owner holds a key is answered from its own segments.

## Cost

A write looks into up to three trees instead of one.
