# F88: A transaction that has only read gets 1213 after its first SELECT failed

Verdict: fixed. Test: `FailedFirstReadScenarioTest`

Found by a model tester of the core, with no fault. After a first `SELECT` that overflowed (1690), 10 of 12 readers got 1213 at their first read of another shard. No wrong row was seen.

**Cause.** Such an error is a result, so the transaction keeps its snapshot. But `Batch` reported it before the round to all primaries had ended, so the snapshot never became a strong cut.
Each further shard then moved it, past changes to rows that the transaction had read.

**Fix.** The batch treats the error like rows: it waits for the round, and runs again if its reads do not hold at the strong cut. Waiting alone would leave a 1213 for a row that changes during the round.

A timeout or `KILL QUERY` still ends the batch at once. A transaction that has only read then discards that snapshot.

**Cost.** The error of a transaction's first read arrives after the same round trip as its rows would.
