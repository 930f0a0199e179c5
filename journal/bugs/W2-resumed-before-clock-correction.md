# W2: A resumed machine trusts its leases until its wall clock is corrected

Verdict: open. Test: `UndetectableFaultTest.leaseEndsInASuspensionThatStopsBothClocks`

Found by a model, by reading. If a suspension stops both clocks, a replaced primary still has its lease when it resumes, a router answers from its cache for 800 ms, and a replica whose router was
suspended with it answers for 5 s.

**Why no fix exists.** With no clock advanced and no current message, a long suspension equals none. `CLOCK_BOOTTIME` does not help, since a hypervisor stops it too. Only a quorum round trip for each read, and no
cache, would detect it.

Known issue: A machine that resumes from a suspension with an uncorrected wall clock can answer with stale rows for up to 5 s. Restart its processes instead of resuming them.
