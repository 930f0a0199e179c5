# F125: A jump of positions while a node is down makes it restart unverified

Verdict: open. Test: `PositionJumpDuringRestartTest.replicaStaysVerifiedAfterAJumpWhileItWasDown`, expected to fail.

Known issue: if positions jump while a node's process is down, as when a router that was paused during a restart of all nodes resumes, the node restarts unverified. If a site is down too, its shards refuse requests and lose nothing. Start the missing nodes, or force a recovery.

Found by a model tester of the recovery fixes, in 2 of 2 runs; b7c6b2fb has it too. Positions jumped by 5.5 to 6.8 s.

**Cause.** Restarted nodes continue from their logs' positions, while the router's clock ran on. `ClockMonitor` extrapolates from its checkpoint, so the jump raises an alarm,
and a new process has no earlier `ClockSample` that could refute it.

**Why it is open.** No fix was attempted. The same jump is evidence of a machine that was reverted together with its checkpoint, so ignoring it would weaken the detection of old disks.
Refuting it needs the peers' samples in the checkpoint, which changes a stored format.

**Cost.** None; nothing changed.
