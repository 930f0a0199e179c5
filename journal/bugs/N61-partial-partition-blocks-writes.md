# N61: With two sites cut from each other, shards take no write from one side

Verdict: fixed. Test: `PartialPartitionTest.primaryMovesToTheSiteThatReachesBothSidesAndStays`

Also known as B1. Reproduced by a model tester of histories: sites a and b were cut from each other and both reached c, and some shards refused one side's writes for the whole fault.

**Cause.** The primary kept its quorum, so nothing elected, and the other side's routers had no path to it.

**Fix.** Each acknowledgement says how many replicas the follower has a connection to. A primary that reaches no replica of some site hands its role to a follower that has reached more
for 4 s. Failback goes only to a follower that reaches at least as many, or the role would oscillate. The delay covers the different times at which connections close in a site loss, which must
cause no transfer (`siteLossAndReturnCauseNoTransfer`).

**Limits.** The evidence is the replicas' connections, not the routers'. The third site needs a replica that is caught up and not drained.

**Cost.** One byte per acknowledgement. The other side's writes fail until the transfer.
