# F125: A jump of positions while a node is down makes it restart unverified

Verdict: fixed. Test: `PositionJumpDuringRestartTest`

Found by a model tester of the recovery fixes, in 2 of 2 runs; b7c6b2fb has it too. Positions jumped by 5.5 to 6.8 s.

**Cause.** Restarted nodes continue from their logs' positions, while the router's clock ran on. `ClockMonitor` extrapolates from its checkpoint, so the jump raises an alarm,
and a new process has no earlier `ClockSample` that could refute it.

The alarm also withdrew, for good, the verification of the node's replicas that had not started yet.

**Fix.** A node stores its samples of the peers' clocks each second, in the file `samples` beside the rollback-detection record. A process that continues the same clock loads them, so peers refute the alarm
as they do for a running process. A replica that starts after an alarm is unverified until its peers refute that alarm. The jump stays evidence of a revert: the peers' clocks have then gained.

**Failed attempts.** Sending the stored readings to peers made three reverted replicas unverified before an intact one had reported its conflict (`RevertedMajorityTest`), so they are only compared locally.
Starting a later replica verified and paused failed `RevertedMachineTest.wallClockRevealsARevert`.

**Changed test.** It now runs for 3 s before the crash. A process that ends within about 3 s of its cluster's creation was thought to have no stored sample, and to restart unverified after a jump.
That does not show in the simulator: the replica restarted verified after each crash from 0.45 s, when all replicas are first verified, to 3.8 s. It was not tried on real processes.
`replicaThatCrashedInItsFirstSecondStaysVerifiedAfterAJump` is the test as it was before the change, and passes.

**Cost.** One more small write to shared memory each second. Release 7db1afcd ignores the file, so it needs no cluster version.
