# B15: During a recovery, overload gives timeouts and not 9002

Verdict: fixed. Test: `AdmissionControlTest.shedsLastingOverloadOfPooledClientsDuringARecovery`, `OpenLoopAdmissionTest.recoveryShedsOverloadThatLastsUntilItEnds`

Found by a model, in site-loss runs on real machines. While a site was down or had just returned, a router refused a read only after it had queued for 2 s, so clients with a shorter timeout gave up on
work that the router still did.

Queueing was chosen because the backlogs of a site loss drained by themselves in 5 to 15 s (`journal/site-loss-at-peak.md`). So a recovery now suspends shedding only until the time with overload exceeds
the time without by 15 s. Repeated short backlogs still queue (`repeatedBacklogsOfARecoveryQueue`).

**Cost.** A machine that is slow for over 15 s in a site loss refuses reads that it would have answered late. The first 15 s of an overload can still end in client timeouts.
As outside a recovery, a pool that never has an idle connection is not shed. The site loss at peak load has not been measured again, which needs idle machines.
