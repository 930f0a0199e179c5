# R226: A replay never ends while free disk space keeps crossing the reserve

Verdict: fixed. Test: `LogGapTest.replayStopsSkippingOnceFreeSpaceHasRunOutTwice`

Found by a model tester of [R225](R225-low-disk-space-disables-skips.md)'s fix, whose regression it was. A returned node's lag grew from 52 to 118 s, and from 19 to 56 s on a faster link. No write was lost.

**Cause.** Each time with little space recorded a limit of about zero, so each return of the space allowed another skip, which drops the stored entries. R225's bound on those skips was wrong.

**Fix.** The limit under which a replica skipped again counts as reached once it reaches any other.

A second tester's runs of this case and of R225's passed. R220's script reached its timeout with a falling lag on loaded cores, and passed with 200 s.

**Rejected by reading.** Counting it as reached at the skip itself. A replica on a slow link takes several offers before it is current, so R225 would return.

**Cost.** After a second time with little space in one replay, the replica counts toward no quorum until it has caught up, as in [R220](R220-replay-never-ends-at-gap-limit.md). A site loss then waits for it ([N58](N58-site-loss-waits-for-state-transfer.md)).
