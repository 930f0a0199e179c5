# F94: A router's pause of 1.3 s gives 1213 to transactions that have only read

Verdict: open. Test: `RouterPauseScenarioTest.readerContinuesAfterAPauseBeyondTheLivenessTimeout`

Found by a model tester of the core. After `BEGIN` and a `SELECT`, the router was paused. The next `SELECT` got 1213 in 2 of 4 runs after 1.3 or 1.5 s, and in 5 of 5 after 1.8 or 2.5 s.
The manual listed no such cause. The rollback is complete, and no answer is wrong.

**Cause.** A connection gets a keepalive every 700 ms and times out after 2 s. The primary then drops that connection's transactions, with or without locks, and answers their next request as lost.

**Why it is open.** No fix was tried. A participant without locks could open again at its snapshot, but the primary has also dropped its read set and its hold on the history.
Unless all keys then count as read, a later write moves the snapshot past a changed row and loses an update. That changes the transaction protocol to remove a safe refusal.
The table in `docs/consistency.md` now lists this cause.

Known issue: If a router is paused or cut off from a primary for 1.3 s or more, its open transactions can get error 1213, even those that have only read. Retry the transaction.
