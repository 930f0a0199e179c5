# F47: Writes that wait for memory are admitted in no order

Verdict: open. Test: `BulkWriteScenarioTest.waitingWritesAreAdmittedOldestFirst`

Known issue: beside many writers of megabytes to one shard, a transaction of over 32 KiB can wait 10 s or more, or get 9002 after its lock timeout. Run bulk loads with fewer connections.

Found by a model tester of the fix of C7; 8202c94 has it too. A waiting batch polls every 10 ms, so it runs only if its timer fires before larger writers have used the room again. No fix was tried.
A queue of the waiters of each primary should end it.
