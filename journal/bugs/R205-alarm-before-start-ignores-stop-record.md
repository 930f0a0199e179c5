# R205: After a clean stop during a site loss, a wall clock step keeps a replica unverified

Verdict: fixed. Test: `CleanRebootTest.survivorRejoinsWithoutARebootAfterAWallClockStep`

A model tester of the core suspected it by reading. In the simulator, a replica stopped cleanly, one of its witnesses restarted, and its wall clock stepped by 30 s before its start. The shard then had no primary. Without the step it had one.

**Cause.** An alarm clears the rollback-detection record. [F125](F125-position-jump-makes-restarted-node-unverified.md) keeps the alarm for a replica that starts later, but `RejoinAttempt` read only the cleared record. It then needed a confirmation from both witnesses.

**Fix.** A pending alarm stands for the record, as it does for a replica that was running. The record applies once peers have refuted the alarm, and one witness must still answer.
`machineThatIsRevertedToItsCleanStopDoesNotCount` shows that a real revert is still refused. Both tests are deterministic; nothing ran on real processes.

**Cost.** None.
