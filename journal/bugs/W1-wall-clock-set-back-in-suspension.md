# W1: A step back of the wall clock hides a suspension

Verdict: open. Test: `UndetectableFaultTest.leaseEndsInASuspensionDuringWhichTheWallClockIsSetBack`

Found by the simulator, in 3 of about 3,700 seeds: a resumed machine kept its lease and its freshness proofs.

**Why no fix exists.** The monotonic clock stood still, the step cancels the advance of the wall clock, and no current message has arrived. The process has exactly the inputs of one that was not
suspended, which must serve reads without a round trip to another site. Only a quorum round trip for each read, and no cache, would detect it.

`CLOCK_BOOTTIME` ignores a step of the wall clock, but gains only the sleep time that the kernel reads from the hardware clock, which is the clock that was set back. It would add only a step between the
resume and the process's next reading, which is at most 250 ms later. The round trip would end reads within a site, which the product promises, also for 5 s after a site is cut off.

**The simulator (T2).** Random runs undo a step back during a suspension. That hides this bug, and stays, since those seeds can only fail. The test above replaces them.

Known issue: If a machine's wall clock is set back while it is suspended, it can answer with stale rows after it resumes, until a current message arrives. Restart its processes instead of resuming them.

A second model checked T2. The simulator undoes only a step back during the suspension, and no invariant was weakened. The test has that case, and accepts no failure but the replaced primary's lease.
