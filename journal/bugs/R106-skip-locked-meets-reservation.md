# R106: SKIP LOCKED and NOWAIT get an internal error beside a retried transaction

Verdict: fixed. Test: `RowReservationScenarioTest.skipLockedPassesAnAbsentKeyThatIsOnlyReserved`

Found by a model tester of the core. For 400 ms after a queue's worker had lost two races, other workers got 1105 with `NoSuchElementException`.

**Cause.** The retry reserved the row that had changed, which was deleted. A scan found that key in a gap, cancelled the reservation, and then asked for the first of no blockers.

**Fix.** The scan checks the gap again if the key has no blocker left, so it also locks that key's gap. No cost is known.
