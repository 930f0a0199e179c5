# F47: Writes that wait for memory are admitted in no order

Verdict: fixed. Test: `BulkWriteScenarioTest.waitingWritesAreAdmittedOldestFirst`, `mediumWritesOvertakeBulkWritesAtALimitedRate`

Found by a model tester of the fix of C7; 8202c94 has it too. Beside 16 writers of 4 MB, a write of 50 KB to the same shard waited up to 12.5 s.

## Cause

Each waiting batch polled every 10 ms, so it ran only if its timer fired before larger writers had used the room again.

## Fix

`WriteAdmission` keeps a primary's waiters in order of age, in one queue for small transactions and one for bulk ones, and no younger transaction passes them. A waiter leaves the queue as soon as there is room, and
only then asks for locks. So the queue waits for nothing but memory, and is part of no deadlock.

Order alone was not enough: the large writers fill the history in 2 s, and then everybody waits 5 s for its eviction. The write of 50 KB still took up to 5.5 s, and committed 5 times in 15 s.
So transactions of up to 256 KiB also count as small, up to a rate of 1/512 of the heap per second. It then committed 82 and 89 times in two runs, the slowest in 2.2 s, with no error.

A limit that grows as the transaction gets smaller was rejected by reading: a load of medium transactions would starve large ones.

## Cost

Medium writes can add a tenth to the history's budget. The slowest write of 4 MB took 6.9 s, against 5.6 s in order alone. A transaction over 256 KiB still waits its turn, and gets 9002 if that outlasts its lock timeout.
