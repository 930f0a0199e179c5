# F94: A router's pause of 1.3 s gives 1213 to transactions that have only read

Verdict: fixed. Test: `RouterPauseScenarioTest.readerContinuesAfterAPauseBeyondTheLivenessTimeout`

Found by a model tester of the core. After `BEGIN` and a `SELECT`, the router was paused. The next `SELECT` got 1213 in 2 of 4 runs after 1.3 or 1.5 s, and in 5 of 5 after 1.8 or 2.5 s.
The manual listed no such cause. The rollback is complete, and no answer is wrong.

**Cause.** A connection gets a keepalive every 700 ms and times out after 2 s. The primary then drops that connection's transactions, with or without locks, and answers their next request as lost.

**Fix.** A participant without locks opens again at its snapshot, on the same primary or the next. That primary lacks its read set, so all keys of the shard count as read.
[M601](M601-reader-continues-in-another-history.md) has the cases in which it must not open again.

**What remains.** A transaction with locks still gets 1213, since the primary has released them. A reader that then writes gets 1213 if anything on that shard has changed.
