# P601: A reverted primary reports a PREPARE that it has forgotten as resolved

Verdict: fixed. Test: `OutcomeScenarioTest.reportEndsAtACommittedEntry`

Found by simulator seed 198, while the early election was being built. It failed `AcknowledgedWritesSurvive`, although four replicas held the PREPARE.

**Cause.** A primary's report of resolved transactions ended near its closed position, which a primary advances alone. After a revert it passed a PREPARE that the primary had forgotten.
The other participant deleted its record of the commit, and the next primary aborted the transaction. The report stays a quarter of the outcome retention behind, which by default
is more than a primary can close alone, so only the simulator's short retention was exposed.

**Fix.** A report is measured from the last applied entry, which a quorum has committed.

**Cost.** The report of an idle shard is up to 500 ms older.
